//! Limits the total size of the send queues of many connections.
//!
//! A host may queue a frame while it holds less than remains free. One host thus gets half of the
//! budget, and each further host half of the rest.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// The budget of one kind of connection: the largest chunks of 128 downloads.
const QUEUED_BYTES_MAX: usize = 128 << 20;

/// One host's share of a budget. Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct SendBudget {
    total_bytes: Arc<AtomicUsize>,
    host_bytes: Arc<AtomicUsize>,
}

/// Refunds its size when the frame is written or discarded.
struct ChargedFrame {
    frame: Bytes,
    budget: SendBudget,
}

/// The memory of a queued frame beside its bytes: its allocation, owner and queue entry.
const FRAME_OVERHEAD_BYTES: usize = 256;

impl SendBudget {
    /// Creates the share of another host in the same budget.
    pub(super) fn add_host(&self) -> Self {
        Self {
            total_bytes: self.total_bytes.clone(),
            host_bytes: Arc::default(),
        }
    }

    /// Returns `frame`, charged until it is dropped, or `None` if the host has used its share.
    pub(super) fn charge_frame(&self, frame: Bytes) -> Option<Bytes> {
        if self.host_bytes.load(Relaxed) + self.total_bytes.load(Relaxed) >= QUEUED_BYTES_MAX {
            return None;
        }
        for counter in [&self.total_bytes, &self.host_bytes] {
            counter.fetch_add(compute_charge(&frame), Relaxed);
        }
        Some(Bytes::from_owner(ChargedFrame {
            frame,
            budget: self.clone(),
        }))
    }
}

fn compute_charge(frame: &Bytes) -> usize {
    frame.len() + FRAME_OVERHEAD_BYTES
}

impl AsRef<[u8]> for ChargedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

impl Drop for ChargedFrame {
    fn drop(&mut self) {
        for counter in [&self.budget.total_bytes, &self.budget.host_bytes] {
            counter.fetch_sub(compute_charge(&self.frame), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::feed::FEED_MESSAGE_SIZE_MAX;

    use super::*;

    #[test]
    fn feeds_continue_while_four_gateways_download_the_largest_delta() {
        let (budget, delta) = (
            SendBudget::default(),
            Bytes::from(vec![0; FEED_MESSAGE_SIZE_MAX]),
        );
        let hosts = [(); 4].map(|()| budget.add_host());
        let _deltas = hosts
            .each_ref()
            .map(|host| host.charge_frame(delta.clone()).unwrap());
        for host in hosts.iter().chain([&budget]) {
            assert!(
                host.charge_frame(Bytes::from_static(b"attestation"))
                    .is_some()
            );
        }
    }

    #[test]
    fn host_gets_half_of_the_free_budget_and_a_refund_for_dropped_frames() {
        let frame = Bytes::from(vec![0; QUEUED_BYTES_MAX / 128 - FRAME_OVERHEAD_BYTES]);
        let fill_share = |budget: &SendBudget| -> Vec<_> {
            std::iter::from_fn(|| budget.charge_frame(frame.clone()))
                .take(128)
                .collect()
        };
        let budget = SendBudget::default();
        let frames = fill_share(&budget);
        assert_eq!(
            (frames.len(), fill_share(&budget.add_host()).len()),
            (64, 32)
        );
        drop(frames);
        assert_eq!(fill_share(&budget).len(), 64);
    }
}
