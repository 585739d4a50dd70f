//! The key proofs of generated robots, at the rates of the reference workload. Their tags are not
//! computed, because a gateway cannot verify them.

use qlease_core::WallTime;
use qlease_core::session::{
    Batch, BatchContent, BatchItem, Delivery, DeliveryItem, KeyProof, ProofKind, ProofStamp,
};

use crate::session::RobotSession;

/// The batches of one robot in a renewal interval. Each causes one delivery.
pub const BATCH_COUNT: usize = 9;

/// The refreshes in a batch, beside its one request or answer.
const REFRESH_COUNT: usize = 4;

/// Creates batch `batch_index` of the robot at `index` in `sessions`. Its nonce is `due_time`.
pub fn create_batch(
    sessions: &[RobotSession],
    index: usize,
    batch_index: usize,
    due_time: WallTime,
) -> Batch {
    let urgent_kind = [ProofKind::Request, ProofKind::Answer][batch_index % 2];
    let kinds = [urgent_kind]
        .into_iter()
        .chain([ProofKind::Refresh; REFRESH_COUNT]);
    let items = (batch_index * (1 + REFRESH_COUNT) + 1..)
        .zip(kinds)
        .map(|(peer_number, kind)| BatchItem {
            // The prime makes the peers distant, so that no item finds its mailbox in the CPU cache.
            peer: sessions[(index + peer_number * 104_729) % sessions.len()]
                .robot_id
                .clone(),
            needs_grant: false,
            content: BatchContent::Proof(KeyProof {
                kind,
                has_contact: true,
                tag: [0; 12],
            }),
        });
    Batch {
        stamp: ProofStamp {
            nonce: due_time.0.to_le_bytes(),
            ..ProofStamp::default()
        },
        items: items.collect(),
        ..Batch::default()
    }
}

/// Iterates over the due times of the requests and answers in `delivery`.
pub fn iter_due_times(delivery: &Delivery) -> impl Iterator<Item = WallTime> {
    delivery.items.iter().filter_map(|item| match item {
        DeliveryItem::Proof { stamp, proof, .. } if proof.kind != ProofKind::Refresh => {
            Some(WallTime(u64::from_le_bytes(stamp.nonce)))
        }
        _ => None,
    })
}
