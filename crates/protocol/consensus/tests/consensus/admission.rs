//! Malformed, forged and redundant messages.

use std::collections::BTreeSet;
use std::sync::Arc;

use qlease_consensus::{
    Block, Claim, Message, MessageError, PAYLOAD_SIZE_MAX, SignedStatement, Statement, Step, Tip,
    ValidatorSet,
};
use qlease_core::{Digest, Epoch, Height, ReplicaId, TrustBundle};

use crate::node::{
    INVALID_REQUEST, KEYS, Node, UNTIMELY_REQUEST, VALIDATORS, create_block, create_proposal,
    list_votes, sign_claim, sign_claims, sign_statement,
};

const PREVOTE: Claim = Claim::Prevote(Some(Digest::ZERO));

#[track_caller]
fn assert_rejected(message: Message, expected: MessageError) {
    let output = Node::new(6).deliver_messages([message]);
    assert_eq!(output.rejections, [(ReplicaId(0), expected)]);
    assert!(output.log_entries.is_empty() && output.messages.is_empty());
}

#[test]
fn malformed_proposals_are_rejected() {
    let (signer, other, height) = (ReplicaId(0), ReplicaId(1), Height(1));
    assert_rejected(
        create_proposal(1, 0, &create_block(1, &[])),
        MessageError::WrongProposer {
            signer: other,
            round: 0,
            expected: signer,
        },
    );
    assert_rejected(
        create_proposal(0, 0, &create_block(1, &[])),
        MessageError::WrongAuthor {
            signer,
            author: other,
        },
    );
    let byte_count = PAYLOAD_SIZE_MAX + 1;
    assert_rejected(
        create_proposal(0, 0, &create_block(0, &vec![0; byte_count])),
        MessageError::PayloadTooLarge { byte_count },
    );
    let block = Block {
        parent: Digest([1; 32]),
        ..create_block(0, &[])
    };
    assert_rejected(
        create_proposal(0, 0, &block),
        MessageError::WrongParent {
            height,
            tip_height: Height(0),
        },
    );
    for (polka_round, expected) in [
        (None, MessageError::BlockMismatch { height }),
        (
            Some(0),
            MessageError::InvalidPolkaRound {
                polka_round: 0,
                round: 0,
            },
        ),
    ] {
        let proposal = sign_claim(
            0,
            0,
            Claim::Proposal {
                block_digest: Digest::ZERO,
                polka_round,
            },
        );
        assert_rejected(
            Message::Proposal {
                proposal,
                block: Arc::new(create_block(0, &[])),
            },
            expected,
        );
    }
}

#[test]
fn signature_is_bound_to_its_signer_step_and_epoch() {
    let vote = sign_claim(0, 0, PREVOTE);
    let other_epoch = ValidatorSet::new(&TrustBundle {
        epoch: Epoch(9),
        ..KEYS.bundle.clone()
    });
    for forged in [
        SignedStatement {
            statement: Statement {
                signer: ReplicaId(1),
                ..vote.statement
            },
            ..vote.clone()
        },
        SignedStatement {
            statement: Statement {
                claim: Claim::Precommit(Some(Digest::ZERO)),
                ..vote.statement
            },
            ..vote.clone()
        },
        SignedStatement::sign(vote.statement, &other_epoch, &KEYS.identity_keys[0]),
    ] {
        let signer = forged.statement.signer;
        assert_rejected(
            Message::Vote(forged),
            MessageError::InvalidSignature { signer },
        );
    }
}

#[test]
fn malformed_certificates_are_rejected() {
    let signer = ReplicaId(4);
    assert_rejected(Message::Polka(Vec::new()), MessageError::EmptyCertificate);
    assert_rejected(
        Message::Polka(sign_claims(0..4, 0, PREVOTE)),
        MessageError::TooFewSigners {
            signer_count: 4,
            required_count: 5,
        },
    );
    assert_rejected(
        Message::RoundCertificate(sign_claims(0..2, 3, PREVOTE)),
        MessageError::TooFewSigners {
            signer_count: 2,
            required_count: 3,
        },
    );
    assert_rejected(
        Message::Polka(sign_claims([0, 1, 2, 4, 4], 0, PREVOTE)),
        MessageError::DuplicateSigner { signer },
    );
    for (round, claim) in [(1, PREVOTE), (0, Claim::Prevote(None))] {
        let mut votes = sign_claims(0..4, 0, PREVOTE);
        votes.push(sign_claim(4, round, claim));
        assert_rejected(
            Message::Polka(votes),
            MessageError::UnexpectedStatement {
                signer,
                step: Step::Prevote,
            },
        );
    }
}

#[test]
fn commit_certificate_needs_a_quorum_of_precommits_for_its_block() {
    let block = create_block(0, &[1]);
    let digest = Some(block.compute_digest());
    let messages = [
        create_proposal(0, 0, &block),
        Message::RoundCertificate(sign_claims(0..5, 0, Claim::Precommit(digest))),
    ];
    let mut committed = Node::new(6).deliver_messages(messages).committed.unwrap();
    let tip = Tip::genesis(Digest::ZERO);
    let prevote_signature = sign_claim(4, 0, Claim::Prevote(digest)).signature;
    for (index, expected) in [
        (
            4,
            MessageError::InvalidSignature {
                signer: ReplicaId(4),
            },
        ),
        (
            0,
            MessageError::DuplicateSigner {
                signer: ReplicaId(0),
            },
        ),
        (
            7,
            MessageError::UnknownSigner {
                signer: ReplicaId(7),
            },
        ),
    ] {
        committed.certificate.signatures[4] = (ReplicaId(index), prevote_signature.clone());
        assert_eq!(committed.verify(&tip, &VALIDATORS), Err(expected));
    }
    committed.certificate.signatures.pop();
    assert_eq!(
        committed.verify(&tip, &VALIDATORS),
        Err(MessageError::TooFewSigners {
            signer_count: 4,
            required_count: 5
        })
    );
    committed.block.payload.push(2);
    assert_eq!(
        committed.verify(&tip, &VALIDATORS),
        Err(MessageError::BlockMismatch { height: Height(1) })
    );
}

#[test]
fn invalid_payload_gets_a_nil_prevote() {
    let output = Node::new(6).deliver_messages([create_proposal(
        0,
        0,
        &create_block(0, &[INVALID_REQUEST]),
    )]);
    assert_eq!(
        list_votes(&output),
        BTreeSet::from([(0, Claim::Prevote(None))])
    );
}

#[test]
fn equivocation_is_reported_once_and_cannot_grow_the_vote_log() {
    let mut node = Node::new(6);
    let messages = (0..20).flat_map(|index| {
        let vote = sign_claim(0, 0, Claim::Prevote(Some(Digest([index; 32]))));
        [
            create_proposal(0, 0, &create_block(0, &[index])),
            Message::Vote(vote),
        ]
    });
    let output = node.deliver_messages(messages);
    let [evidence] = &output.evidence[..] else {
        panic!("expected one equivocation: {:?}", output.evidence)
    };
    assert!(
        evidence
            .first
            .statement
            .conflicts_with(&evidence.second.statement)
    );
    // Two proposals, one vote and this replica's own prevote.
    assert_eq!(node.vote_log.len(), 4);
}

#[test]
fn two_faulty_replicas_cannot_start_the_timers_of_an_idle_replica() {
    let mut node = Node::new(6);
    let _ = node.deliver_messages(sign_claims(0..2, 0, PREVOTE).into_iter().map(Message::Vote));
    assert_eq!(node.engine.poll_timeout(), None);
    let _ = node.deliver_messages([Message::Vote(sign_claim(2, 0, PREVOTE))]);
    assert!(node.engine.poll_timeout().is_some());
}

#[test]
fn flood_for_the_next_height_does_not_evict_the_proposal() {
    let tip = create_block(0, &[]).to_tip();
    let block = Block {
        height: Height(2),
        parent: tip.digest,
        ..create_block(0, &[1])
    };
    let block_digest = block.compute_digest();
    let claim = Claim::Proposal {
        block_digest,
        polka_round: None,
    };
    let statement = Statement {
        height: block.height,
        round: 0,
        signer: ReplicaId(0),
        claim,
    };
    let mut node = Node::new(6);
    node.engine.handle_message(
        ReplicaId(0),
        Message::Proposal {
            proposal: sign_statement(statement),
            block: Arc::new(block),
        },
    );
    let vote = sign_statement(Statement {
        signer: ReplicaId(1),
        claim: PREVOTE,
        ..statement
    });
    (0..1000).for_each(|_| {
        node.engine
            .handle_message(ReplicaId(1), Message::Vote(vote.clone()))
    });
    assert!(node.deliver_messages([]).log_entries.is_empty());

    node.engine.start_height(tip, 0, VALIDATORS.clone());
    assert_eq!(
        list_votes(&node.deliver_messages([])),
        BTreeSet::from([(0, Claim::Prevote(Some(block_digest)))])
    );
}

#[test]
fn r13_untimely_block_gets_a_nil_prevote_in_every_round_and_a_precommit_after_a_polka() {
    for round in [0, 4] {
        let mut node = Node::new(6);
        let skip_votes = sign_claims(0..3, round, Claim::Precommit(None));
        let _ = node.deliver_messages([Message::RoundCertificate(skip_votes)]);
        let block = create_block(round as u8, &[UNTIMELY_REQUEST]);
        let output = node.deliver_messages([create_proposal(round as u8, round, &block)]);
        assert_eq!(list_votes(&output), [(round, Claim::Prevote(None))].into());
        let digest = Some(block.compute_digest());
        let prevotes = sign_claims(0..5, round, Claim::Prevote(digest));
        let output = node.deliver_messages(prevotes.into_iter().map(Message::Vote));
        assert_eq!(
            list_votes(&output),
            [(round, Claim::Precommit(digest))].into()
        );
    }
}
