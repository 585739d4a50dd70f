//! Byzantine status, sync and clock messages between replicas.

use std::sync::Arc;

use qlease_core::Height;
use qlease_registry::SignedDecision;
use qlease_replica::message::{PeerMessage, TransferId};
use rand::RngExt;

use crate::consensus::create_conflicting_block;
use crate::signer::{LARGE_TIME_ERROR, falsify_time};
use crate::{Behaviour, Behaviours};

/// Returns what a Byzantine replica sends in place of `message`, which is not a consensus message.
pub fn rewrite_peer_message(
    mut message: PeerMessage,
    create_false_decisions: impl FnOnce() -> Vec<SignedDecision>,
    behaviours: &Behaviours<'_>,
) -> Vec<PeerMessage> {
    let should_falsify_history = || behaviours.begin_action(Behaviour::FalseHistory);
    match &mut message {
        PeerMessage::Heartbeat(heartbeat) => {
            if behaviours.begin_action(Behaviour::FalseHeight) {
                // Too high delays a recovery or forces a snapshot; too low ends a recovery early.
                let false_heights = [
                    0,
                    heartbeat.height.0 + 1,
                    heartbeat.height.0 + 1_000_000,
                    u64::MAX,
                ];
                heartbeat.height = Height(
                    false_heights[behaviours.borrow_rng().random_range(..false_heights.len())],
                );
                heartbeat.first_block_height = heartbeat.height;
                if let Some((_, mark)) = &mut heartbeat.echo {
                    // Claims that the receiver's disk was rolled back.
                    mark.progress.height.0 += 1;
                }
            }
            if behaviours.begin_action(Behaviour::UnderstateHeight) {
                heartbeat.height = Height(0);
            }
            if !heartbeat.pending.is_empty()
                && behaviours.begin_action(Behaviour::CensorRevocations)
            {
                heartbeat.pending.clear();
            }
            let decisions = create_false_decisions();
            if !decisions.is_empty() {
                heartbeat
                    .pending
                    .extend(decisions.iter().map(SignedDecision::compute_digest));
                return vec![message, PeerMessage::Decisions(decisions)];
            }
        }
        PeerMessage::Blocks(blocks) if should_falsify_history() => {
            for committed in blocks {
                committed.block = Arc::unwrap_or_clone(create_conflicting_block(&committed.block));
                committed.certificate.block_digest = committed.block.compute_digest();
            }
        }
        // Only the sender of the true manifest is asked for chunks, and can falsify those.
        PeerMessage::Manifest(manifest)
            if behaviours.sample_value() && should_falsify_history() =>
        {
            manifest.chunk_hashes.pop();
        }
        PeerMessage::Chunk(chunk) if should_falsify_history() => {
            chunk.records.pop();
        }
        // The receiver reassembles a false response, or one that stops after its first byte.
        PeerMessage::Segment(segment) if should_falsify_history() => {
            if segment.id.0 % 2 == 0 {
                segment.bytes.truncate(1);
            } else if let Some(byte) = segment.bytes.last_mut() {
                *byte ^= 1;
            }
        }
        PeerMessage::BulkDecisions(digests) if should_falsify_history() => {
            digests.iter_mut().for_each(|digest| digest.0[0] ^= 1);
        }
        // The replica's own transfers stay intact, because it can misbehave only once it has caught
        // up. It repeats each request in a transfer that it ignores, with unlimited credit or none.
        PeerMessage::GetBlocks { .. }
        | PeerMessage::GetChunk { .. }
        | PeerMessage::GetDecisions(_)
            if should_falsify_history() =>
        {
            let unused_transfer = PeerMessage::OpenTransfer {
                id: TransferId(u32::MAX),
                credit: if behaviours.sample_value() {
                    u32::MAX
                } else {
                    0
                },
            };
            return vec![message.clone(), unused_transfer, message];
        }
        PeerMessage::CloseTransfer(_) if should_falsify_history() => {
            return vec![message, PeerMessage::GetEpochChanges(Default::default())];
        }
        PeerMessage::ClockReply { time, .. } if behaviours.begin_action(Behaviour::FalsifyTime) => {
            *time = falsify_time(*time)
        }
        PeerMessage::ClockReply { time, .. }
            if behaviours.begin_action(Behaviour::UnderstateTime) =>
        {
            *time = *time - LARGE_TIME_ERROR
        }
        PeerMessage::Closing(..) if behaviours.should_withhold_signature() => return Vec::new(),
        _ => {}
    }
    vec![message]
}
