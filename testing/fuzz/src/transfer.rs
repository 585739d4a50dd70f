//! One arbitrary message during a snapshot transfer and an import keeps no replica from catching up.
//!
//! An input is a [`PeerMessage`]. It replaces the first message of its type, or a clock probe.

use std::cell::RefCell;
use std::mem::discriminant;
use std::rc::Rc;

use qlease_core::{Epoch, codec};
use qlease_dst::{PeerFilter, ReplicaCluster};
use qlease_fixtures::create_site_enrolment;
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::MemoryStorage;

pub(crate) fn check_message(input: &[u8]) -> bool {
    let Ok(message) = codec::decode::<PeerMessage>(input, input.len()) else {
        return false;
    };
    let mut replacement = Some(message);
    run_transfers(Box::new(move |_, _, original| {
        let is_replaced = |message: &mut PeerMessage| match message {
            PeerMessage::GetEpochChanges(_) => matches!(original, PeerMessage::ClockProbe { .. }),
            _ => discriminant(message) == discriminant(original),
        };
        if let Some(message) = replacement.take_if(is_replaced) {
            *original = message;
        }
        true
    }));
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let samples = Rc::new(RefCell::new(vec![PeerMessage::GetEpochChanges(Epoch(0))]));
    let recorded = samples.clone();
    run_transfers(Box::new(move |_, _, message| {
        let mut recorded = recorded.borrow_mut();
        if matches!(
            message,
            PeerMessage::OpenTransfer { .. }
                | PeerMessage::Credit { .. }
                | PeerMessage::CloseTransfer(_)
                | PeerMessage::Segment(_)
                | PeerMessage::BulkDecisions(_)
        ) && recorded
            .iter()
            .all(|other| discriminant(other) != discriminant(message))
        {
            recorded.push(message.clone());
        }
        true
    }));
    assert_eq!(samples.borrow().len(), 6, "a message type has no sample");
    samples.take().iter().map(codec::encode).collect()
}

fn run_transfers(filter: PeerFilter) {
    let mut cluster = ReplicaCluster::start();
    cluster.filter = filter;
    let id = cluster.submit_command(&[0, 1], create_site_enrolment("south", 1..2000));
    cluster.wait_until(|cluster| !cluster.list_receipt_times(id).is_empty());
    cluster.replicas[6].disk.contents = MemoryStorage::default();
    cluster.start_nodes(&[6]);
    cluster.wait_until_tables_match(3, 6);
}
