//! The key proofs of generated robots whose contacts are announced, at the rates of the reference
//! workload. Their tags are not computed, because a gateway cannot verify them.

use std::time::Duration;

use qlease_core::WallTime;
use qlease_core::session::{
    Delivery, DeliveryItem, KeyProof, PeerName, ProofItem, ProofKind, ProofSet, ProofStamp,
    SYNC_PERIOD_MAX, TaggedProofSet,
};

use crate::session::RobotSession;

/// A robot has this many peers on each side: ten neighbours, and as many that approach or have left.
const PEER_PAIR_COUNT: usize = 10;

/// Creates the proofs of the robot at `index` in `sessions`. Their nonce is `due_time`.
pub fn create_proof_set(
    sessions: &[RobotSession],
    index: usize,
    due_time: WallTime,
) -> TaggedProofSet {
    // One pair of peers is replaced each second. The prime makes the peers distant, so that no proof
    // finds its inbox in the CPU cache.
    let first_number = (due_time.0 / 1_000_000) as usize;
    let offsets = (first_number..first_number + PEER_PAIR_COUNT)
        .map(|number| number * 104_729 % sessions.len());
    let peers = offsets.flat_map(|offset| [index + offset, index + sessions.len() - offset]);
    let proofs = peers.map(|peer| ProofItem {
        peer: PeerName::Index(sessions[peer % sessions.len()].grant_index),
        needs_grant: false,
        proof: KeyProof {
            kind: ProofKind::Refresh,
            has_contact: true,
            echo: None,
            tag: [0; 8],
        },
    });
    let set = ProofSet {
        sender: sessions[index].grant_index,
        sequence: (due_time.0 / 1000) as u32,
        is_primary: true,
        stamp: ProofStamp {
            nonce: (due_time.0 as u32).to_le_bytes(),
            ..ProofStamp::default()
        },
        pose: None,
        proofs: proofs.collect(),
    };
    TaggedProofSet {
        tags: vec![[0; 8]],
        set,
    }
}

/// Iterates over the ages of the proofs in `delivery`, less the period for which each may wait.
pub fn iter_delays(delivery: &Delivery, now: WallTime) -> impl Iterator<Item = Duration> {
    delivery.items.iter().filter_map(move |item| {
        let DeliveryItem::Proof(proof) = item else {
            return None;
        };
        let age_us = (now.0 as u32).wrapping_sub(u32::from_le_bytes(proof.stamp.nonce));
        Some(Duration::from_micros(age_us.into()).saturating_sub(SYNC_PERIOD_MAX))
    })
}
