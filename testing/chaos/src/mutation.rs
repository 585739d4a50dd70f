//! Replay and corruption of messages, shared by faulty replicas, gateways and robots.

use rand::seq::IndexedRandom;

/// Most items in a [`RecentItems`].
const ITEM_COUNT_MAX: usize = 256;

/// A bounded sample of a stream. A new item replaces a random one, so a few items get very old.
pub(crate) struct RecentItems<T>(Vec<T>);

impl<T> RecentItems<T> {
    pub(crate) fn choose_item(&self) -> Option<&T> {
        self.0.choose(&mut rand::rng())
    }
}

impl<T> Default for RecentItems<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Extend<T> for RecentItems<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        for item in items {
            if self.0.len() == ITEM_COUNT_MAX {
                self.0.swap_remove(rand::random_range(..ITEM_COUNT_MAX));
            }
            self.0.push(item);
        }
    }
}

/// Returns a damaged copy of a non-empty encoded `message`.
pub(crate) fn malform_message(message: &[u8]) -> Vec<u8> {
    let mut bytes = message.to_vec();
    // Tags and length prefixes are near the start.
    let offset = rand::random_range(..bytes.len().min(64));
    match rand::random_range(0..5) {
        0 => bytes.truncate(rand::random_range(..bytes.len())),
        1 => bytes.extend_from_slice(&message[..=offset]),
        2 => bytes[offset] ^= 1 << rand::random_range(0..8),
        3 => bytes[offset..]
            .iter_mut()
            .take(8)
            .for_each(|byte| *byte = u8::MAX),
        _ => rand::fill(&mut bytes[offset..]),
    }
    bytes
}
