//! Byzantine replicas. Each runs the real core, and the adversary rewrites what it sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qlease_consensus::{Claim, Message, SignedStatement, Statement, ValidatorSet};
use qlease_core::feed::FeedMessage;
use qlease_core::{AttestationStatement, Digest, TimeStatement, WallTime, codec};
use qlease_registry::{ClientResponse, Receipt, Response};
use qlease_replica::message::{Heartbeat, Payload, PeerMessage};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::Node;
use crate::network::corrupt_message;
use crate::process::replica::ReplicaProcess;
use crate::process::{decode_frame, encode_frame};

const FALSE_TIME_OFFSET: Duration = Duration::from_secs(3600);

/// What the Byzantine replicas do. The default is to follow the protocol.
#[derive(Clone, Copy, Debug, Default)]
pub struct Behaviour {
    /// The probability that a frame is withheld.
    pub drop_probability: f64,
    /// The probability that a frame is corrupted, and also that an old frame is replayed.
    pub tampering_probability: f64,
    /// The probability that a receiver gets an empty block instead of a proposal, or a nil vote.
    /// At 1 this is censorship, and below 1 it is equivocation.
    pub equivocation_probability: f64,
    /// Proposes only empty blocks, and otherwise votes correctly, which keeps it the proposer.
    pub proposes_empty_blocks: bool,
    /// Signs each receipt at commit, without the delay of R2.
    pub acknowledges_early: bool,
    /// Attests whatever a lagging replica attests, with an expiry an hour ahead.
    pub signs_stale_state: bool,
    /// Reports a time an hour in the past to peers and robots.
    pub lies_about_time: bool,
    /// Reports height 0 in every status message (R6).
    pub understates_height: bool,
}

pub(crate) struct Adversary {
    pub(crate) behaviour: Behaviour,
    /// For each gateway, the header that a replica with hidden commits last attested.
    pub(crate) stale_headers: BTreeMap<Node, Digest>,
    old_frames: BTreeMap<Node, Bytes>,
    rng: ChaCha8Rng,
}

impl Adversary {
    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        Self {
            behaviour: Behaviour::default(),
            stale_headers: BTreeMap::new(),
            old_frames: BTreeMap::new(),
            rng,
        }
    }

    /// Returns the frames that `receiver` gets instead of `frame`.
    pub(crate) fn rewrite_frame(
        &mut self,
        sender: &ReplicaProcess,
        receiver: Node,
        frame: Bytes,
    ) -> Vec<Bytes> {
        if self.rng.random_bool(self.behaviour.drop_probability) {
            return Vec::new();
        }
        let rewritten = match receiver {
            Node::Replica(_) => self.rewrite_peer_message(sender, &frame),
            Node::Gateway(_) => self.rewrite_feed_message(sender, receiver, &frame),
            _ => self.rewrite_response(sender, &frame),
        };
        let mut frames = vec![rewritten.unwrap_or(frame)];
        if self.rng.random_bool(self.behaviour.tampering_probability) {
            frames.extend(self.old_frames.insert(receiver, frames[0].clone()));
        }
        if self.rng.random_bool(self.behaviour.tampering_probability) {
            frames[0] = corrupt_message(&frames[0], &mut self.rng);
        }
        frames
    }

    fn rewrite_peer_message(&mut self, sender: &ReplicaProcess, frame: &[u8]) -> Option<Bytes> {
        let message = match decode_frame(frame)? {
            PeerMessage::Heartbeat(heartbeat) if self.behaviour.understates_height => {
                PeerMessage::Heartbeat(Heartbeat {
                    height: Default::default(),
                    ..heartbeat
                })
            }
            PeerMessage::ClockReply { sent_at, time } if self.behaviour.lies_about_time => {
                PeerMessage::ClockReply {
                    sent_at,
                    time: time - FALSE_TIME_OFFSET,
                }
            }
            PeerMessage::Consensus(message @ Message::Proposal { .. })
                if self.behaviour.proposes_empty_blocks =>
            {
                PeerMessage::Consensus(create_conflicting_message(sender, message)?)
            }
            PeerMessage::Consensus(message)
                if self
                    .rng
                    .random_bool(self.behaviour.equivocation_probability) =>
            {
                PeerMessage::Consensus(create_conflicting_message(sender, message)?)
            }
            _ => return None,
        };
        Some(encode_frame(&message))
    }

    fn rewrite_feed_message(
        &self,
        sender: &ReplicaProcess,
        receiver: Node,
        frame: &[u8],
    ) -> Option<Bytes> {
        let (bundle, replica) = (sender.get_bundle(), sender.get_id());
        let message = match decode_frame(frame)? {
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } if self.behaviour.signs_stale_state => {
                let header_hash = self
                    .stale_headers
                    .get(&receiver)
                    .copied()
                    .unwrap_or(header_hash);
                let statement = AttestationStatement::new(
                    bundle,
                    replica,
                    header_hash,
                    attestation.expiry + FALSE_TIME_OFFSET,
                );
                FeedMessage::Attestation {
                    header_hash,
                    attestation: statement.sign(&sender.find_attestation_key()?),
                }
            }
            FeedMessage::Time { nonce_root, time } if self.behaviour.lies_about_time => {
                let false_time: WallTime = time.time - FALSE_TIME_OFFSET;
                let statement = TimeStatement::new(bundle, replica, nonce_root, false_time);
                FeedMessage::Time {
                    nonce_root,
                    time: statement.sign(&sender.find_attestation_key()?),
                }
            }
            _ => return None,
        };
        Some(encode_frame(&message))
    }

    fn rewrite_response(&self, sender: &ReplicaProcess, frame: &[u8]) -> Option<Bytes> {
        match decode_frame(frame)? {
            ClientResponse {
                id,
                response: Response::Committed(record),
            } if self.behaviour.acknowledges_early => {
                let receipt = Receipt::sign(
                    record,
                    sender.get_bundle().cluster,
                    sender.get_id(),
                    sender.get_identity_key(),
                );
                Some(encode_frame(&ClientResponse {
                    id,
                    response: Response::Receipt(receipt),
                }))
            }
            _ => None,
        }
    }
}

fn create_conflicting_message(sender: &ReplicaProcess, message: Message) -> Option<Message> {
    let statement = message.get_statements().first()?.statement;
    let sign_claim = |claim| {
        SignedStatement::sign(
            Statement { claim, ..statement },
            &ValidatorSet::new(sender.get_bundle()),
            sender.get_identity_key(),
        )
    };
    match (message, statement.claim) {
        (Message::Proposal { mut block, .. }, _) => {
            Arc::make_mut(&mut block).payload = codec::encode(&Payload::default());
            let proposal = sign_claim(Claim::Proposal {
                block_digest: block.compute_digest(),
                polka_round: None,
            });
            Some(Message::Proposal { proposal, block })
        }
        (Message::Vote(_), Claim::Prevote(_)) => {
            Some(Message::Vote(sign_claim(Claim::Prevote(None))))
        }
        (Message::Vote(_), _) => Some(Message::Vote(sign_claim(Claim::Precommit(None)))),
        _ => None,
    }
}

/// Returns whether a frame between replicas can tell its receiver of a commit or a closed epoch.
pub(crate) fn reveals_commit(frame: &[u8]) -> bool {
    match decode_frame(frame) {
        Some(PeerMessage::Consensus(message)) => message
            .get_statements()
            .iter()
            .any(|signed| matches!(signed.statement.claim, Claim::Precommit(Some(_)))),
        Some(
            PeerMessage::Blocks(_)
            | PeerMessage::Manifest(_)
            | PeerMessage::Closing(..)
            | PeerMessage::EpochChange(_),
        ) => true,
        _ => false,
    }
}
