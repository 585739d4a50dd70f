//! Byzantine proposals and votes.
//!
//! The core runs the correct protocol on its own block. This module replaces that block on the
//! wire, and re-signs the core's votes to match.

use std::collections::BTreeMap;
use std::sync::Arc;

use qlease_consensus::{Block, Claim, Message, SignedStatement, Statement};
use qlease_core::{Digest, Height, ReplicaId, codec};
use qlease_registry::SignedDecision;
use qlease_replica::message::{Nonce, PAYLOAD_SIZE_MAX, Payload};

use crate::signer::{Signer, corrupt_signature};
use crate::{Behaviour, Behaviours};

/// The blocks that one replica has proposed or received.
#[derive(Default)]
pub struct ConsensusTraffic {
    /// The block that other replicas see, by the height and digest of the block that the core sees.
    blocks: BTreeMap<(Height, Digest), Arc<Block>>,
}

impl ConsensusTraffic {
    /// Remembers the block of another replica's proposal.
    pub fn observe_block(&mut self, block: Arc<Block>) {
        self.blocks
            .entry((block.height, block.compute_digest()))
            .or_insert(block);
    }

    /// Returns what a Byzantine replica sends to `peer` in place of `message`.
    pub fn rewrite_message(
        &mut self,
        peer: ReplicaId,
        message: Message,
        create_false_decisions: impl FnOnce() -> Vec<SignedDecision>,
        behaviours: &Behaviours<'_>,
        signer: &Signer,
    ) -> Vec<Message> {
        if behaviours.should_withhold_signature() {
            return Vec::new();
        }
        let (Message::Proposal {
            proposal: signed, ..
        }
        | Message::Vote(signed)) = &message
        else {
            return vec![message];
        };
        let Statement { height, claim, .. } = signed.statement;
        match &message {
            Message::Proposal { block, .. }
                if behaviours.begin_action(Behaviour::ProposeEmptyBlocks) =>
            {
                return vec![create_empty_proposal(signed.statement, block, signer)];
            }
            Message::Vote(_) if behaviours.begin_action(Behaviour::VoteNil) => {
                return vec![replace_block(signed, None, signer)];
            }
            _ => {}
        }
        self.blocks
            .retain(|(block_height, _), _| *block_height >= height);
        if let Message::Proposal { block, .. } = &message {
            let entry = self.blocks.entry((height, block.compute_digest()));
            entry.or_insert_with(|| alter_own_block(block, create_false_decisions(), behaviours));
        }
        let block = claim
            .get_block_digest()
            .and_then(|digest| self.blocks.get(&(height, digest)));
        let is_censored = matches!(message, Message::Vote(_))
            && block.is_some_and(|block| decode_payload(block).decisions.iter().any(removes_trust))
            && behaviours.begin_action(Behaviour::CensorRevocations);
        let mut messages = vec![match block {
            Some(_) if is_censored => replace_block(signed, None, signer),
            Some(block) => replace_block(signed, Some(block), signer),
            None => message.clone(),
        }];

        // The two groups swap at every height, so each version sometimes has the larger group.
        let is_in_second_group = (u64::from(peer.0) + height.0) % 2 == 1
            && behaviours
                .find_settings(Behaviour::Equivocate)
                .is_some_and(|settings| !settings.colluding_replicas.contains(&peer));
        if let Some(block) = block
            && is_in_second_group
            && behaviours.begin_action(Behaviour::Equivocate)
        {
            // At every third height the peer gets both versions, and thereby proof of the fault.
            messages.truncate(usize::from(height.0.is_multiple_of(3)));
            messages.insert(
                0,
                replace_block(signed, Some(&create_conflicting_block(block)), signer),
            );
        }
        for message in &mut messages {
            if let Message::Proposal {
                proposal: signed, ..
            }
            | Message::Vote(signed) = message
                && behaviours.begin_action(Behaviour::InvalidSignatures)
            {
                corrupt_signature(&mut signed.signature, behaviours.sample_value());
            }
        }
        messages
    }
}

/// Returns a different valid block for the same height, without the revocations. It is a function
/// of `block` alone, so colluding replicas vote for the same one without communicating.
pub(crate) fn create_conflicting_block(block: &Block) -> Arc<Block> {
    let mut payload = decode_payload(block);
    payload
        .decisions
        .retain(|decision| !removes_trust(decision));
    payload.nonces = vec![Nonce(block.compute_digest().get_prefix())];
    Arc::new(Block {
        payload: codec::encode(&payload),
        ..*block
    })
}

fn create_empty_proposal(statement: Statement, block: &Block, signer: &Signer) -> Message {
    let block = Arc::new(Block {
        payload: codec::encode(&Payload {
            clock_reading: decode_payload(block).clock_reading,
            ..Payload::default()
        }),
        ..*block
    });
    let claim = Claim::Proposal {
        block_digest: block.compute_digest(),
        polka_round: None,
    };
    let proposal = signer.sign_statement(Statement { claim, ..statement });
    Message::Proposal { proposal, block }
}

fn alter_own_block(
    block: &Block,
    false_decisions: Vec<SignedDecision>,
    behaviours: &Behaviours<'_>,
) -> Arc<Block> {
    let mut payload = decode_payload(block);
    if payload.decisions.iter().any(removes_trust)
        && behaviours.begin_action(Behaviour::CensorRevocations)
    {
        payload
            .decisions
            .retain(|decision| !removes_trust(decision));
    }
    if payload.nonces.len() + payload.key_registrations.len() > 0
        && behaviours.begin_action(Behaviour::CensorRecovery)
    {
        payload.nonces.clear();
        payload.key_registrations.clear();
    }
    payload.decisions.extend(false_decisions);
    Arc::new(Block {
        payload: codec::encode(&payload),
        ..*block
    })
}

/// Returns the proposal or vote `signed`, changed to name `block`. `None` makes a vote nil.
fn replace_block(signed: &SignedStatement, block: Option<&Arc<Block>>, signer: &Signer) -> Message {
    let sign_claim = |claim| {
        if claim == signed.statement.claim {
            signed.clone()
        } else {
            signer.sign_statement(Statement {
                claim,
                ..signed.statement
            })
        }
    };
    let digest = block.map(|block| block.compute_digest());
    match (signed.statement.claim, block.zip(digest)) {
        (Claim::Proposal { polka_round, .. }, Some((block, block_digest))) => Message::Proposal {
            proposal: sign_claim(Claim::Proposal {
                block_digest,
                polka_round,
            }),
            block: Arc::clone(block),
        },
        (Claim::Precommit(_), _) => Message::Vote(sign_claim(Claim::Precommit(digest))),
        _ => Message::Vote(sign_claim(Claim::Prevote(digest))),
    }
}

fn decode_payload(block: &Block) -> Payload {
    codec::decode(&block.payload, PAYLOAD_SIZE_MAX).unwrap_or_default()
}

fn removes_trust(signed: &SignedDecision) -> bool {
    signed.decision.command.removes_trust()
}
