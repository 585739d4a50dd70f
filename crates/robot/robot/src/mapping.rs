//! Carries state that is kept by gateway index across a change of the gateways.

use alloc::vec::Vec;

/// The previous index of each gateway, or `None` for a new one.
pub(crate) struct GatewayMapping(pub(crate) Vec<Option<usize>>);

impl GatewayMapping {
    /// Returns the new index of the gateway that had `previous_index`, if it is retained.
    pub(crate) fn find_index(&self, previous_index: usize) -> Option<usize> {
        self.0
            .iter()
            .position(|&index| index == Some(previous_index))
    }

    /// Returns the index of the first new gateway.
    pub(crate) fn find_new_index(&self) -> Option<usize> {
        self.0.iter().position(Option::is_none)
    }

    /// Moves the item of each retained gateway to its new index, and creates those of new gateways.
    pub(crate) fn remap_items<T, List>(&self, items: &mut List, create_item: impl Fn(usize) -> T)
    where
        List: Default + Extend<T> + IntoIterator<Item = T>,
    {
        let mut previous_items: Vec<_> = core::mem::take(items).into_iter().map(Some).collect();
        items.extend(self.0.iter().enumerate().map(|(index, previous_index)| {
            previous_index
                .and_then(|previous_index| previous_items[previous_index].take())
                .unwrap_or_else(|| create_item(index))
        }));
    }
}
