//! Commit latency in virtual time, with the longest `warehouse` delay on every link.

use std::time::Duration;

use qlease_consensus::{Claim, Message, PROPOSER_ROTATION_HEIGHTS, Statement};

use crate::cluster::{Cluster, Network};
use crate::node::{VALIDATORS, create_block, create_proposal, sign_claim};

const ONE_WAY_DELAY: Duration = Duration::from_millis(35);
/// The 3 s acknowledgement bound, less the 700 ms receipt delay and the client's round trip.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(2230);

/// A network on which `rewrite(receiver, message)` replaces what replicas 0 and 1 send.
struct ScriptedNetwork {
    rewrite: fn(usize, &Message) -> Option<Message>,
}

impl Network for ScriptedNetwork {
    fn sample_delay(&mut self, _: usize, _: usize) -> Option<Duration> {
        Some(ONE_WAY_DELAY)
    }

    fn rewrite_message(
        &mut self,
        sender: usize,
        receiver: usize,
        message: &Message,
    ) -> Vec<Message> {
        if sender < 2 {
            Vec::from_iter((self.rewrite)(receiver, message))
        } else {
            vec![message.clone()]
        }
    }
}

fn create_cluster(rewrite: fn(usize, &Message) -> Option<Message>) -> Cluster<ScriptedNetwork> {
    Cluster::new(ScriptedNetwork { rewrite }, &[0, 1])
}

fn measure_commit(cluster: &mut Cluster<ScriptedNetwork>, request: u8) -> Duration {
    cluster.submit_request(0..7, request);
    let latency = cluster.wait_until_committed(request, COMMIT_TIMEOUT);
    println!("request {request} committed in {latency:?}");
    latency
}

#[test]
fn healthy_commit_takes_three_delays_and_is_followed_by_silence() {
    let mut cluster = create_cluster(|_, message| Some(message.clone()));
    assert_eq!(measure_commit(&mut cluster, 1), 3 * ONE_WAY_DELAY);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.message_count, 1 + 7 + 7);
    assert!(
        cluster
            .nodes
            .iter()
            .all(|node| node.engine.poll_timeout().is_none())
    );
}

#[test]
fn two_silent_proposers_delay_only_one_height() {
    let mut cluster = create_cluster(|_, _| None);
    measure_commit(&mut cluster, 1);
    assert_eq!(cluster.nodes[2].blocks[0].certificate.round, 2);
    assert_eq!(measure_commit(&mut cluster, 2), 3 * ONE_WAY_DELAY);
}

#[test]
fn replicas_that_received_the_losing_proposal_fetch_the_block() {
    let mut cluster = create_cluster(|receiver, message| match message {
        Message::Proposal { .. } if receiver >= 5 => {
            Some(create_proposal(0, 0, &create_block(0, &[9])))
        }
        _ => Some(message.clone()),
    });
    // The commit, then a status message, a request and its response.
    assert_eq!(measure_commit(&mut cluster, 1), (3 + 3) * ONE_WAY_DELAY);
}

#[test]
fn lock_of_a_single_replica_does_not_defeat_a_correct_proposer() {
    // Replicas 4, 5 and 6 prevote the block. Only replica 6 sees the other two prevotes and locks.
    let mut cluster = create_cluster(|receiver, message| {
        let statement = message.get_statements()[0].statement;
        let is_sent = match (message, statement.claim) {
            (Message::Proposal { .. }, _) => ![2, 3].contains(&receiver),
            (Message::Vote(_), Claim::Prevote(_)) => receiver == 6,
            _ => false,
        };
        (statement.round == 0 && is_sent).then(|| message.clone())
    });
    measure_commit(&mut cluster, 1);
    assert_eq!(cluster.nodes[2].blocks[0].certificate.round, 2);
}

#[test]
fn proposer_whose_block_commits_after_two_failed_rounds_is_replaced() {
    // Replicas 2, 5 and 6 prevote the block. Only replica 2 sees a polka, and proposes it again.
    let mut cluster = create_cluster(|receiver, message| {
        let statement = message.get_statements()[0].statement;
        let is_sent = match (message, statement.claim) {
            (Message::Proposal { .. }, _) => ![3, 4].contains(&receiver),
            (Message::Vote(_), Claim::Prevote(_)) => receiver <= 2,
            _ => false,
        };
        (receiver < 2 || statement.round == 0 && is_sent).then(|| message.clone())
    });
    measure_commit(&mut cluster, 1);
    let first = &cluster.nodes[2].blocks[0];
    assert_eq!((first.certificate.round, first.block.author.0), (2, 0));
    assert!(measure_commit(&mut cluster, 2) <= (2 + 2 + 3) * ONE_WAY_DELAY);
    assert_eq!(cluster.nodes[2].blocks[1].block.author.0, 2);
    assert_eq!(measure_commit(&mut cluster, 3), 3 * ONE_WAY_DELAY);
}

/// Replica 0's block gets a polka in round 0 but no commit, and replica 1 repeats it in round 1.
fn commit_repeated_block(cluster: &mut Cluster<ScriptedNetwork>) {
    cluster.network.rewrite = |receiver, message| {
        let statement = message.get_statements()[0].statement;
        let is_withheld = match (message, statement.claim) {
            (Message::Proposal { .. }, _) => [3, 4].contains(&receiver),
            (Message::Vote(_), Claim::Prevote(_)) => receiver > 2,
            _ => false,
        };
        (statement.round > 0 || !is_withheld).then(|| message.clone())
    };
    measure_commit(cluster, 1);
    let first = &cluster.nodes[2].blocks[0];
    assert_eq!((first.certificate.round, first.block.author.0), (1, 0));
}

#[test]
fn proposer_whose_block_commits_after_one_failed_round_is_replaced() {
    let mut cluster = create_cluster(|_, _| None);
    commit_repeated_block(&mut cluster);
    assert!(measure_commit(&mut cluster, 2) <= (2 + 3) * ONE_WAY_DELAY);
    assert_eq!(cluster.nodes[2].blocks[1].block.author.0, 1);
}

#[test]
fn skipping_a_correct_proposer_beside_two_crashed_replicas_costs_no_timeout() {
    let mut cluster = create_cluster(|_, _| None);
    commit_repeated_block(&mut cluster);
    cluster.network.rewrite = |_, message| Some(message.clone());
    cluster.run_for(Duration::from_secs(1));
    for node in &mut cluster.nodes[5..] {
        node.engine.set_voting_enabled(false);
    }
    cluster.submit_request(0..7, 2);
    cluster.run_for((2 + 3) * ONE_WAY_DELAY);
    assert_eq!(cluster.nodes[2].blocks.len(), 2);
}

#[test]
fn proposers_are_not_skipped_after_more_than_two_failed_rounds() {
    let mut cluster = create_cluster(|_, message| Some(message.clone()));
    let tip = create_block(0, &[1]).to_tip();
    for node in &mut cluster.nodes {
        node.engine.start_height(tip, 4, VALIDATORS.clone());
    }
    cluster.submit_request([0], 2);
    // The proposal and the prevote. A skipped proposer sends only a nil prevote.
    assert_eq!(cluster.message_count, 2);
}

#[test]
fn votes_shown_to_one_replica_commit_a_block_while_another_replica_rejoins() {
    let mut cluster = create_cluster(|receiver, message| {
        let Statement {
            signer,
            round,
            claim,
            ..
        } = message.get_statements()[0].statement;
        let nil_claim = match (message, claim) {
            _ if receiver <= 2 => return Some(message.clone()),
            (Message::Proposal { .. }, _) => return Some(message.clone()),
            (Message::Vote(_), Claim::Prevote(_)) => Claim::Prevote(None),
            (Message::Vote(_), _) => Claim::Precommit(None),
            _ => return None,
        };
        Some(Message::Vote(sign_claim(signer.0, round, nil_claim)))
    });
    cluster.nodes[6].engine.set_voting_enabled(false);
    measure_commit(&mut cluster, 1);
    assert_eq!(cluster.nodes[2].blocks[0].certificate.round, 1);
}

#[test]
fn proposers_that_commit_everything_but_one_request_are_replaced() {
    let mut cluster = create_cluster(|_, message| Some(message.clone()));
    let deadline = cluster.now + COMMIT_TIMEOUT;
    cluster.submit_request(2..7, 0);
    let mut other_request = 0;
    while !cluster.is_committed(0) {
        assert!(
            cluster.now < deadline,
            "request 0 is still censored after {COMMIT_TIMEOUT:?}"
        );
        other_request += 1;
        cluster.submit_request(0..7, other_request);
        cluster.run_for(ONE_WAY_DELAY);
    }
    println!("request 0 committed at {:?}", cluster.now);
    assert!(cluster.nodes[2].blocks.len() > 1);
    assert_eq!(cluster.nodes[2].engine.get_proposer().0, 2);
}

#[test]
fn proposer_that_has_signed_twice_is_replaced_without_a_timeout() {
    let mut cluster = create_cluster(|_, message| Some(message.clone()));
    for node in &mut cluster.nodes[2..] {
        let vote = sign_claim(0, 0, Claim::Prevote(None));
        node.engine
            .handle_message(vote.statement.signer, Message::Vote(vote));
    }
    measure_commit(&mut cluster, 1);
    assert_eq!(measure_commit(&mut cluster, 2), (2 + 3) * ONE_WAY_DELAY);
    assert_eq!(cluster.nodes[2].blocks[1].block.author.0, 1);
}

#[test]
fn healthy_proposer_rotates_on_schedule() {
    let mut cluster = create_cluster(|_, message| Some(message.clone()));
    for request in 0..=PROPOSER_ROTATION_HEIGHTS as u8 {
        cluster.submit_request(0..7, request);
        cluster.wait_until_committed(request, 3 * ONE_WAY_DELAY);
    }
    let (last, earlier) = cluster.nodes[2].blocks.split_last().unwrap();
    assert!(
        earlier
            .iter()
            .all(|committed| committed.block.author.0 == 0)
    );
    assert_eq!(last.block.author.0, 1);
}
