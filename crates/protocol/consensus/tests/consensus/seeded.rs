//! Random schedules with loss, reordering, partitions, restarts and two Byzantine replicas.
//!
//! Each Byzantine replica runs twice with one key, and also re-signs altered copies of its messages.
//! `QLEASE_SEEDS=START..END` selects the seeds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qlease_consensus::{Claim, Message, SignedStatement};
use qlease_core::{Digest, Height, ReplicaId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Network};
use crate::node::{INVALID_REQUEST, Node, sign_statement};

const PROCESS_COUNT: usize = 9;
const FAULT_STEP_COUNT: u8 = 40;

struct AdversarialNetwork {
    rng: ChaCha8Rng,
    byzantine_indexes: [usize; 4],
    partition_sides: [bool; PROCESS_COUNT],
    loss_probability: f64,
    delay_max_ms: u64,
    are_byzantine_nodes_silent: bool,
    last_proposed_digest: Digest,
    /// The votes sent so far, if the Byzantine replicas assemble certificates of their own.
    observed_votes: Option<Vec<SignedStatement>>,
}

impl Network for AdversarialNetwork {
    fn sample_delay(&mut self, sender: usize, receiver: usize) -> Option<Duration> {
        let is_lost = self.partition_sides[sender] != self.partition_sides[receiver]
            || (self.are_byzantine_nodes_silent && self.byzantine_indexes.contains(&sender))
            || self.rng.random_bool(self.loss_probability);
        (!is_lost).then(|| Duration::from_millis(self.rng.random_range(1..=self.delay_max_ms)))
    }

    fn rewrite_message(
        &mut self,
        sender: usize,
        receiver: usize,
        message: &Message,
    ) -> Vec<Message> {
        if let Message::Proposal { block, .. } = message {
            self.last_proposed_digest = block.compute_digest();
        }
        let byzantine_indexes = self.byzantine_indexes;
        let is_byzantine = |index: usize| byzantine_indexes.contains(&index);
        let signers = || {
            message
                .get_statements()
                .iter()
                .map(|signed| usize::from(signed.statement.signer.0))
        };
        // An instance that sees its twin's signatures stops, which would weaken the adversary.
        let receiver_id = receiver
            .checked_sub(7)
            .map_or(receiver, |twin| self.byzantine_indexes[twin]);
        if is_byzantine(receiver) && signers().any(|signer| signer == receiver_id) {
            return Vec::new();
        }
        let mut messages = vec![message.clone()];
        if is_byzantine(sender) && signers().all(is_byzantine) {
            while self.rng.random_bool(0.2) {
                messages.push(self.mutate_message(message.clone()));
            }
        }
        if let Some(votes) = &mut self.observed_votes {
            for message in &messages {
                if let Message::Vote(vote) = message
                    && votes
                        .iter()
                        .rev()
                        .all(|known| known.statement != vote.statement)
                {
                    votes.push(vote.clone());
                }
            }
            if is_byzantine(sender) && !is_byzantine(receiver) {
                messages.extend(assemble_certificate(votes, &mut self.rng));
            }
        }
        messages
    }
}

/// Combines a random selection of the votes of one recent round, in random order.
fn assemble_certificate(votes: &[SignedStatement], rng: &mut ChaCha8Rng) -> Option<Message> {
    let first = votes[votes.len().saturating_sub(30)..]
        .choose(rng)?
        .statement;
    let is_polka: bool = rng.random();
    let mut selected: Vec<_> = votes
        .iter()
        .filter(|vote| (vote.statement.height, vote.statement.round) == (first.height, first.round))
        .filter(|vote| !is_polka || vote.statement.claim == first.claim)
        .filter(|vote| vote.statement.claim.step() == first.claim.step() || rng.random_bool(0.3))
        .cloned()
        .collect();
    selected.shuffle(rng);
    let mut signers = BTreeSet::new();
    selected.retain(|vote| signers.insert(vote.statement.signer));
    selected.truncate(rng.random_range(3..10));
    Some(if is_polka {
        Message::Polka(selected)
    } else {
        Message::RoundCertificate(selected)
    })
}

impl AdversarialNetwork {
    fn mutate_message(&mut self, message: Message) -> Message {
        let rng = &mut self.rng;
        let mut statement = message.get_statements()[0].statement;
        statement.round += [0, 0, 0, 1, 7, 1000][rng.random_range(0..6)];
        statement.height = Height(statement.height.0 + u64::from(rng.random_bool(0.1)));
        let Message::Proposal { mut block, .. } = message else {
            let block_digest = rng.random_bool(0.7).then_some(self.last_proposed_digest);
            statement.claim = if rng.random() {
                Claim::Prevote(block_digest)
            } else {
                Claim::Precommit(block_digest)
            };
            return Message::Vote(sign_statement(statement));
        };
        match rng.random_range(0..5) {
            0 => Arc::make_mut(&mut block).author = ReplicaId(rng.random_range(0..9)),
            1 => Arc::make_mut(&mut block).payload.push(INVALID_REQUEST),
            2 => {}
            _ => Arc::make_mut(&mut block)
                .payload
                .push(rng.random_range(200..250)),
        }
        let polka_round = rng
            .random_bool(0.3)
            .then(|| rng.random_range(0..=statement.round));
        statement.claim = Claim::Proposal {
            block_digest: block.compute_digest(),
            polka_round,
        };
        Message::Proposal {
            proposal: sign_statement(statement),
            block,
        }
    }
}

#[test]
fn random_schedules_keep_agreement_and_recover() {
    run_seeds(false, false, false);
}

#[test]
fn certificates_assembled_by_byzantine_replicas_break_nothing() {
    run_seeds(true, false, false);
}

#[test]
fn restarts_that_lose_the_first_proposal_break_nothing() {
    run_seeds(true, true, false);
}

#[test]
fn false_reports_of_unreachable_replicas_break_nothing() {
    run_seeds(true, true, true);
}

fn run_seeds(assembles_certificates: bool, syncs_summary: bool, suspects_peers: bool) {
    let seeds = std::env::var("QLEASE_SEEDS").unwrap_or_else(|_| "0..24".to_owned());
    let (start, end) = seeds
        .split_once("..")
        .expect("QLEASE_SEEDS has the form START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        assert!(
            std::panic::catch_unwind(|| run_seed(
                seed,
                assembles_certificates,
                syncs_summary,
                suspects_peers
            ))
            .is_ok(),
            "seed {seed} failed"
        );
    }
}

fn run_seed(seed: u64, assembles_certificates: bool, syncs_summary: bool, suspects_peers: bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let first = rng.random_range(0..7u8);
    let faulty_replicas = [first, (first + rng.random_range(1..7)) % 7];
    let network = AdversarialNetwork {
        rng: ChaCha8Rng::from_rng(&mut rng),
        byzantine_indexes: [faulty_replicas[0].into(), faulty_replicas[1].into(), 7, 8],
        partition_sides: [false; PROCESS_COUNT],
        loss_probability: rng.random_range(0.0..0.3),
        delay_max_ms: [5, 35, 100, 400][rng.random_range(0..4)],
        are_byzantine_nodes_silent: false,
        last_proposed_digest: Digest::ZERO,
        observed_votes: assembles_certificates.then(Vec::new),
    };
    let mut cluster = Cluster::new(network, &faulty_replicas);
    cluster.nodes.extend(faulty_replicas.map(Node::new));
    for node in &mut cluster.nodes {
        node.syncs_summary = syncs_summary;
        if suspects_peers {
            node.mempool.unreachable_bits = rng.random();
        }
    }

    for request in 0..FAULT_STEP_COUNT {
        let receivers: Vec<_> = (0..PROCESS_COUNT)
            .filter(|_| rng.random_bool(0.7))
            .collect();
        cluster.submit_request(receivers, request);
        cluster.run_for(Duration::from_millis(rng.random_range(1..600)));
        inject_fault(&mut cluster, &mut rng);
    }

    cluster.network.partition_sides = [false; PROCESS_COUNT];
    cluster.network.loss_probability = 0.0;
    cluster.network.delay_max_ms = 35;
    cluster.network.are_byzantine_nodes_silent = rng.random();
    cluster.submit_request(0..PROCESS_COUNT, FAULT_STEP_COUNT);
    cluster.wait_until_committed(FAULT_STEP_COUNT, Duration::from_secs(20));
}

fn inject_fault(cluster: &mut Cluster<AdversarialNetwork>, rng: &mut ChaCha8Rng) {
    match rng.random_range(0..10) {
        0 => cluster.network.partition_sides = rng.random(),
        1..=3 => cluster.network.partition_sides = [false; PROCESS_COUNT],
        kind @ 4..=6 => {
            for index in 0..PROCESS_COUNT {
                if kind == 4 || rng.random_bool(0.2) {
                    cluster.nodes[index].restart(rng.random_range(0..4));
                    cluster.advance_node(index);
                }
            }
        }
        _ => {}
    }
}
