//! Messages to replay, shared by faulty replicas, gateways and robots.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Most items in a [`RecentItems`].
const ITEM_COUNT_MAX: usize = 256;

/// A bounded sample of a stream. A new item replaces a random one, so a few items get very old.
pub struct RecentItems<T>(Vec<T>);

impl<T> RecentItems<T> {
    /// Adds `items` to the sample.
    pub fn insert_items(&mut self, items: impl IntoIterator<Item = T>, rng: &mut impl Rng) {
        for item in items {
            if self.0.len() == ITEM_COUNT_MAX {
                self.0.swap_remove(rng.random_range(..ITEM_COUNT_MAX));
            }
            self.0.push(item);
        }
    }

    /// Returns a random item.
    pub fn choose_item(&self, rng: &mut impl Rng) -> Option<&T> {
        self.0.choose(rng)
    }
}

impl<T> Default for RecentItems<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}
