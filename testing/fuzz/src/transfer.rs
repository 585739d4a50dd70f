//! Property: a few lost or altered messages during an import and a snapshot transfer keep no replica
//! from catching up with the same state.
//!
//! An input is a list of three-byte edits: the number of transfer messages to skip, an offset in the
//! next one, and a mask to XOR with the byte there. A mask of zero, or an edit after which the message
//! does not decode, drops it. Edited messages thus keep the random IDs that a replica expects.

use std::collections::VecDeque;

use qlease_core::codec;
use qlease_dst::{PeerFilter, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Table};

/// Each edit can cost a timeout of 3 s, and the cluster waits for 30 s.
const EDIT_COUNT_MAX: usize = 8;

/// Enough for a bulk decision, and for responses that need more than their first credit.
const ROBOT_COUNT: u32 = 700;

/// Comparing the tables after every millisecond would take most of a run's time.
const POLL_INTERVAL_US: u64 = 100_000;

pub(crate) fn check_edits(input: &[u8]) -> bool {
    let mut edits = VecDeque::from_iter(input.as_chunks().0.iter().copied().take(EDIT_COUNT_MAX));
    run_transfers(Box::new(move |_, _, message| {
        let Some([skip_count, offset, mask]) = edits.pop_front_if(|_| is_transfer_message(message))
        else {
            return true;
        };
        if skip_count > 0 {
            edits.push_front([skip_count - 1, offset, mask]);
            return true;
        }
        mask != 0 && try_alter_message(message, offset, mask)
    }));
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let edits = [[0, 0, 0], [5, 5, 0x80], [11, 10, 1], [23, 13, 0x10]];
    edits.map(|edit| edit.repeat(EDIT_COUNT_MAX)).into()
}

/// XORs the byte at `offset` with `mask`, unless the result does not decode.
pub(crate) fn try_alter_message(message: &mut PeerMessage, offset: u8, mask: u8) -> bool {
    let mut bytes = codec::encode(message);
    let index = usize::from(offset) % bytes.len();
    bytes[index] ^= mask;
    let altered = codec::decode(&bytes, bytes.len());
    altered.map(|altered| *message = altered).is_ok()
}

fn is_transfer_message(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::OpenTransfer { .. }
            | PeerMessage::Credit { .. }
            | PeerMessage::CloseTransfer(_)
            | PeerMessage::Segment(_)
            | PeerMessage::BulkDecisions(_)
            | PeerMessage::GetDecisions(_)
            | PeerMessage::GetChunk { .. }
            | PeerMessage::Chunk(_)
    )
}

fn run_transfers(filter: PeerFilter) {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = filter;
    let id = cluster.submit_command(&[0, 1], create_site_enrolment("south", 1..ROBOT_COUNT));
    cluster.wait_until(|cluster| !cluster.list_receipt_times(id).is_empty());
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.wait_until_attesting(&[6]);
    cluster.wait_until(|cluster| {
        cluster.get_time().0.is_multiple_of(POLL_INTERVAL_US)
            && cluster.read_table(3, Table::Audit) == cluster.read_table(6, Table::Audit)
    });
    cluster.wait_until_tables_match(3, 6);
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::mem::discriminant;
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn run_has_every_type_of_transfer_message() {
        let (sender, receiver) = mpsc::channel();
        run_transfers(Box::new(move |_, _, message| {
            !is_transfer_message(message) || sender.send(discriminant(message)).is_ok()
        }));
        let types = HashSet::<_>::from_iter(receiver);
        assert_eq!(types.len(), 8, "{types:?}");
    }
}
