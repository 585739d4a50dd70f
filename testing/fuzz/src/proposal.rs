//! Property: a compact proposal expands only to the block that it names, a repeated request asks for
//! more than the previous one, and the compact form of any block is well formed.
//!
//! An input is a [`CompactProposal`]. Its receiver holds the decisions in [`MEMPOOL`].

use std::collections::BTreeMap;
use std::sync::LazyLock;

use qlease_consensus::{Block, Claim, Message, SignedStatement, Statement};
use qlease_core::{Digest, Height, ReplicaId, Signature, codec};
use qlease_dst::Setup;
use qlease_registry::{Command, DecisionDigest, SignedDecision};
use qlease_replica::compact_block::{CompactBlock, CompactProposal, ExpansionError};
use qlease_replica::message::Payload;

use crate::registry::{create_robot_changes, sign_command};

static MEMPOOL: LazyLock<BTreeMap<DecisionDigest, SignedDecision>> = LazyLock::new(|| {
    let bundle = Setup::create_genesis().trust_bundle;
    (0..)
        .zip(create_robot_changes())
        .map(|(index, change)| sign_command(&bundle, index, Command::ChangeRobots(vec![change])))
        .map(|signed| (signed.compute_digest(), signed))
        .collect()
});

pub(crate) fn check_proposal(input: &[u8]) -> bool {
    let Ok(compact) = codec::decode::<CompactProposal>(input, input.len()) else {
        return false;
    };
    // A correct replica relays the blocks of faulty ones, and must not be blamed for the encoding.
    if let Some(relayed) = compact_block(&compact.block.partial_block, MEMPOOL.len()) {
        assert_ne!(check_expansion(&relayed), Err(ExpansionError::Malformed));
    }
    check_expansion(&compact) != Err(ExpansionError::Malformed)
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let block = Block {
        height: Height(1),
        parent: Digest::ZERO,
        author: ReplicaId(0),
        payload: codec::encode(&Payload {
            decisions: MEMPOOL.values().rev().cloned().collect(),
            ..Payload::default()
        }),
    };
    (1..=MEMPOOL.len())
        .filter_map(|omitted_count| compact_block(&block, omitted_count))
        .inspect(|compact| assert_eq!(check_expansion(compact), Ok(())))
        .map(|compact| codec::encode(&compact))
        .collect()
}

/// Omits the first `omitted_count` decisions of [`MEMPOOL`] from `block`.
fn compact_block(block: &Block, omitted_count: usize) -> Option<CompactProposal> {
    let proposal = SignedStatement {
        statement: Statement {
            height: block.height,
            round: 0,
            signer: block.author,
            claim: Claim::Proposal {
                block_digest: block.compute_digest(),
                polka_round: None,
            },
        },
        // Consensus checks the signature after the expansion.
        signature: Signature::from_bytes(&[]),
    };
    let block = CompactBlock::new(block, |signed| {
        let digest = signed.compute_digest();
        MEMPOOL
            .keys()
            .take(omitted_count)
            .copied()
            .find(|key| *key == digest)
    })?;
    Some(CompactProposal { proposal, block })
}

fn check_expansion(compact: &CompactProposal) -> Result<(), ExpansionError> {
    let result = compact.expand(|digest| MEMPOOL.get(digest));
    if let Err(ExpansionError::Incomplete { known }) = &result {
        assert!(known.len() < compact.block.omitted.len());
        assert!(known.iter().all(|digest| MEMPOOL.contains_key(digest)));
    }
    let Message::Proposal { proposal, block } = result? else {
        panic!("expected a proposal from {compact:?}");
    };
    assert_eq!(proposal, compact.proposal);
    assert_eq!(
        proposal.statement.claim.get_block_digest(),
        Some(block.compute_digest())
    );
    assert!(Payload::decode(&block.payload).is_some());
    Ok(())
}
