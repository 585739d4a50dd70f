//! Batches the peer datagrams that gateways forward. A frame costs as much airtime as several
//! hundred bytes, and a key proof has about 50.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::session::{LIST_SIZE_MAX, RelayItem};

use crate::TrafficClass;

/// The items of one datagram to one gateway.
pub(crate) struct RelayBatch {
    pub(crate) gateway_index: u8,
    pub(crate) items: Vec<RelayItem>,
    /// The highest priority of any item.
    pub(crate) class: TrafficClass,
    size: usize,
    deadline: MonotonicTime,
}

#[derive(Default)]
pub(super) struct RelayQueue(Vec<RelayBatch>);

impl RelayQueue {
    pub(super) fn push_item(
        &mut self,
        now: MonotonicTime,
        gateway_index: u8,
        item: RelayItem,
        class: TrafficClass,
    ) {
        let size = item.get_size();
        let deadline = now + Duration::from_millis(item.batching_delay_ms.into());
        if let Some(batch) = self
            .0
            .iter_mut()
            .rfind(|batch| batch.gateway_index == gateway_index)
        {
            if batch.size + size <= LIST_SIZE_MAX {
                batch.items.push(item);
                batch.class = batch.class.min(class);
                batch.size += size;
                batch.deadline = batch.deadline.min(deadline);
                return;
            }
            batch.deadline = now;
        }
        self.0.push(RelayBatch {
            gateway_index,
            items: Vec::from([item]),
            class,
            size,
            deadline,
        });
    }

    #[inline]
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        let deadlines = self.0.iter().map(|batch| batch.deadline);
        deadlines.fold(MonotonicTime::MAX, Ord::min)
    }

    pub(super) fn pop_due_batch(&mut self, now: MonotonicTime) -> Option<RelayBatch> {
        let index = self.0.iter().position(|batch| batch.deadline <= now)?;
        Some(self.0.remove(index))
    }
}
