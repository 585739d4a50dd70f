//! Restarts, damaged vote logs and abstention (R6).

use std::collections::BTreeSet;

use qlease_consensus::{Claim, ConsensusError, Message};
use qlease_core::MonotonicTime;

use crate::node::{
    Node, VALIDATORS, create_block, create_proposal, list_votes, sign_claim, sign_claims,
};

/// Returns a node whose vote log holds a proposal for `payload` and its own prevote.
fn create_prevoted_node(payload: &[u8]) -> Node {
    let mut node = Node::new(6);
    let output = node.deliver_messages([create_proposal(0, 0, &create_block(0, payload))]);
    assert_eq!(output.log_entries.len(), 2);
    node
}

#[test]
fn restarted_replica_repeats_its_prevote_when_offered_another_block() {
    let mut node = create_prevoted_node(&[1]);
    node.restart(0);
    let output = node.deliver_messages([create_proposal(0, 0, &create_block(0, &[2]))]);
    let expected = Claim::Prevote(Some(create_block(0, &[1]).compute_digest()));
    assert_eq!(list_votes(&output), BTreeSet::from([(0, expected)]));
}

#[test]
fn restarted_proposer_repeats_its_proposal() {
    let mut node = Node::new(0);
    node.submit_request(MonotonicTime::ZERO, 1);
    let expected = node.deliver_messages([]).messages;
    assert_eq!(expected.len(), 2);
    node.restart(0);
    node.submit_request(MonotonicTime::ZERO, 2);
    assert_eq!(node.deliver_messages([]).messages, expected);
}

#[test]
fn replica_that_lost_the_block_of_its_prevote_repeats_the_prevote_and_proposes_no_other() {
    for index in [0, 6] {
        let mut node = Node::new(index);
        node.syncs_summary = true;
        node.submit_request(MonotonicTime::ZERO, 1);
        let create_messages =
            |request| (index == 6).then(|| create_proposal(0, 0, &create_block(0, &[request])));
        let expected = list_votes(&node.deliver_messages(create_messages(1)));
        assert!(matches!(
            expected.first(),
            Some((0, Claim::Prevote(Some(_))))
        ));
        // The second restart replays the inputs that followed the first.
        for _ in 0..2 {
            node.restart(0);
            node.submit_request(MonotonicTime::ZERO, 2);
            let mut output = node.deliver_messages(create_messages(2));
            let timeout = node.engine.poll_timeout().unwrap();
            output.messages.extend(
                node.advance(timeout + std::time::Duration::from_secs(5))
                    .messages,
            );
            assert_eq!(list_votes(&output), expected);
            assert!(
                output
                    .messages
                    .iter()
                    .all(|message| matches!(message, Message::Vote(_)))
            );
        }
    }
}

#[test]
fn precommit_and_later_round_have_no_summary() {
    let block = create_block(0, &[1]);
    let polka = Message::Polka(sign_claims(
        0..5,
        0,
        Claim::Prevote(Some(block.compute_digest())),
    ));
    let skip = Message::RoundCertificate(sign_claims(0..3, 1, Claim::Prevote(None)));
    for messages in [
        [create_proposal(0, 0, &block), polka],
        [skip, create_proposal(1, 1, &create_block(1, &[1]))],
    ] {
        let output = Node::new(6).deliver_messages(messages);
        assert!(!list_votes(&output).is_empty());
        assert_eq!(
            qlease_consensus::VoteLogEntry::create_summary(&output.log_entries),
            None
        );
    }
}

#[test]
fn lock_survives_a_restart() {
    let mut node = create_prevoted_node(&[1]);
    let digest = Some(create_block(0, &[1]).compute_digest());
    let output =
        node.deliver_messages([Message::Polka(sign_claims(0..5, 0, Claim::Prevote(digest)))]);
    assert!(list_votes(&output).contains(&(0, Claim::Precommit(digest))));
    node.restart(0);
    let output = node.deliver_messages([
        Message::RoundCertificate(sign_claims(0..3, 1, Claim::Prevote(None))),
        create_proposal(1, 1, &create_block(1, &[2])),
    ]);
    assert!(list_votes(&output).contains(&(1, Claim::Prevote(None))));
}

#[test]
fn guard_stops_a_replay_that_would_sign_twice() {
    let mut node = create_prevoted_node(&[1]);
    node.vote_log[0] = create_prevoted_node(&[2]).vote_log.remove(0);
    node.restart(0);
    for _ in 0..2 {
        let result = node.engine.advance(MonotonicTime::ZERO, &mut node.mempool);
        assert!(
            matches!(result, Err(ConsensusError::DoubleSign { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn vote_log_with_a_missing_entry_stops_the_replica() {
    let mut node = create_prevoted_node(&[1]);
    node.vote_log.remove(0);
    node.restart(0);
    let result = node.engine.advance(MonotonicTime::ZERO, &mut node.mempool);
    assert!(
        matches!(result, Err(ConsensusError::ReplayDivergence { .. })),
        "{result:?}"
    );
}

#[test]
fn replica_whose_blocks_are_older_than_its_vote_log_abstains() {
    let mut node = Node::new(0);
    node.engine
        .start_height(create_block(0, &[1]).to_tip(), 0, VALIDATORS.clone());
    node.submit_request(MonotonicTime::ZERO, 2);
    assert!(!node.deliver_messages([]).messages.is_empty());
    node.restart(0);
    node.submit_request(MonotonicTime::ZERO, 3);
    assert!(node.deliver_messages([]).messages.is_empty());
}

#[test]
fn abstaining_replica_signs_nothing_and_later_votes() {
    let mut node = Node::new(6);
    node.engine.set_voting_enabled(false);
    let block = create_block(0, &[1]);
    let digest = Some(block.compute_digest());
    let output = node.deliver_messages([
        create_proposal(0, 0, &block),
        Message::Vote(sign_claim(0, 0, Claim::Precommit(digest))),
    ]);
    assert!(output.messages.is_empty());
    assert!(node.vote_log.is_empty());

    node.engine.set_voting_enabled(true);
    assert_eq!(
        list_votes(&node.deliver_messages([])),
        BTreeSet::from([(0, Claim::Prevote(digest))])
    );
}
