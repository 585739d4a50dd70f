//! One engine with a minimal application and a vote log that loses its unsynced tail in a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qlease_consensus::{
    Application, Block, Claim, CommittedBlock, Consensus, Message, Output, PayloadVerdict,
    SignedStatement, Statement, Timeouts, Tip, ValidatorSet, VoteLogEntry,
};
use qlease_core::{Digest, Height, MonotonicTime, ReplicaId};
use qlease_fixtures::TestCluster;

/// A payload is a list of one-byte requests, and is invalid if it contains this one.
pub(crate) const INVALID_REQUEST: u8 = u8::MAX;
/// A payload with this request has a time that no voter accepts.
pub(crate) const UNTIMELY_REQUEST: u8 = u8::MAX - 1;
const OVERDUE_AGE: Duration = Duration::from_millis(400);

pub(crate) static KEYS: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(1));
pub(crate) static VALIDATORS: LazyLock<ValidatorSet> =
    LazyLock::new(|| ValidatorSet::new(&KEYS.bundle));

#[derive(Default)]
pub(crate) struct Mempool {
    now: MonotonicTime,
    arrival_times: BTreeMap<u8, MonotonicTime>,
    pub(crate) committed_requests: BTreeSet<u8>,
    /// Bit i is set if replica i counts as unreachable.
    pub(crate) unreachable_bits: u8,
}

impl Application for Mempool {
    fn has_pending_work(&self) -> bool {
        !self.arrival_times.is_empty()
    }

    fn is_replica_unreachable(&self, replica_id: ReplicaId) -> bool {
        self.unreachable_bits & (1 << replica_id.0) != 0
    }

    fn build_payload(&mut self) -> Vec<u8> {
        self.arrival_times.keys().copied().collect()
    }

    fn check_payload(&mut self, payload: &[u8], _round: u32) -> PayloadVerdict {
        let mut overdue_requests = self
            .arrival_times
            .iter()
            .filter(|(_, time)| **time + OVERDUE_AGE < self.now);
        if payload.contains(&INVALID_REQUEST) {
            PayloadVerdict::Invalid
        } else if payload.contains(&UNTIMELY_REQUEST) {
            PayloadVerdict::Untimely
        } else if overdue_requests.any(|(request, _)| !payload.contains(request)) {
            PayloadVerdict::OmitsOverdueWork
        } else {
            PayloadVerdict::Valid
        }
    }
}

pub(crate) struct Node {
    pub(crate) replica_id: ReplicaId,
    pub(crate) engine: Consensus,
    pub(crate) mempool: Mempool,
    pub(crate) blocks: Vec<CommittedBlock>,
    pub(crate) vote_log: Vec<VoteLogEntry>,
    synced_entry_count: usize,
    /// Whether the first messages of a height leave before their inputs are synced.
    pub(crate) syncs_summary: bool,
}

impl Node {
    pub(crate) fn new(index: u8) -> Self {
        let replica_id = ReplicaId(index);
        Self {
            replica_id,
            engine: create_engine(replica_id, &[], &[]),
            mempool: Mempool::default(),
            blocks: Vec::new(),
            vote_log: Vec::new(),
            synced_entry_count: 0,
            syncs_summary: false,
        }
    }

    pub(crate) fn submit_request(&mut self, now: MonotonicTime, request: u8) {
        if !self.mempool.committed_requests.contains(&request) {
            self.mempool.arrival_times.entry(request).or_insert(now);
        }
    }

    pub(crate) fn advance(&mut self, now: MonotonicTime) -> Output {
        self.mempool.now = now;
        let output = self.engine.advance(now, &mut self.mempool).unwrap();
        self.vote_log.extend_from_slice(&output.log_entries);
        if output.has_messages() {
            let summary = VoteLogEntry::create_summary(&self.vote_log)
                .filter(|_| self.syncs_summary && self.synced_entry_count == 0);
            self.synced_entry_count = summary.as_ref().unwrap_or(&self.vote_log).len();
            self.vote_log.splice(..0, summary.unwrap_or_default());
        }
        if let Some(committed) = &output.committed {
            self.append_block(committed.clone());
        }
        output
    }

    /// Delivers `messages` from replica 0 at the current time.
    pub(crate) fn deliver_messages(
        &mut self,
        messages: impl IntoIterator<Item = Message>,
    ) -> Output {
        for message in messages {
            self.engine.handle_message(ReplicaId(0), message);
        }
        self.advance(self.mempool.now)
    }

    pub(crate) fn append_block(&mut self, committed: CommittedBlock) {
        committed
            .verify(&get_tip(&self.blocks), &VALIDATORS)
            .unwrap();
        for request in &committed.block.payload {
            assert_ne!(
                *request, INVALID_REQUEST,
                "an invalid payload was committed"
            );
            self.mempool.arrival_times.remove(request);
            self.mempool.committed_requests.insert(*request);
        }
        let round = committed.certificate.round;
        self.blocks.push(committed);
        self.vote_log.clear();
        self.synced_entry_count = 0;
        self.engine
            .start_height(get_tip(&self.blocks), round, VALIDATORS.clone());
    }

    /// Restarts with the synced vote log and at most `unsynced_entry_count` later entries.
    pub(crate) fn restart(&mut self, unsynced_entry_count: usize) {
        self.vote_log
            .truncate(self.synced_entry_count + unsynced_entry_count);
        self.mempool.arrival_times.clear();
        self.engine = create_engine(self.replica_id, &self.blocks, &self.vote_log);
    }
}

fn get_tip(blocks: &[CommittedBlock]) -> Tip {
    blocks
        .last()
        .map_or(Tip::genesis(Digest::ZERO), |committed| {
            committed.block.to_tip()
        })
}

fn create_engine(
    replica_id: ReplicaId,
    blocks: &[CommittedBlock],
    vote_log: &[VoteLogEntry],
) -> Consensus {
    let key = KEYS.identity_keys[usize::from(replica_id.0)].clone();
    let mut engine = Consensus::new(
        replica_id,
        key,
        Timeouts::default(),
        get_tip(blocks),
        VALIDATORS.clone(),
        vote_log.to_vec(),
    );
    engine.set_voting_enabled(true);
    engine
}

pub(crate) fn sign_statement(statement: Statement) -> SignedStatement {
    SignedStatement::sign(
        statement,
        &VALIDATORS,
        &KEYS.identity_keys[usize::from(statement.signer.0)],
    )
}

/// Signs `claim` at height 1.
pub(crate) fn sign_claim(signer: u8, round: u32, claim: Claim) -> SignedStatement {
    sign_statement(Statement {
        height: Height(1),
        round,
        signer: ReplicaId(signer),
        claim,
    })
}

pub(crate) fn sign_claims(
    signers: impl IntoIterator<Item = u8>,
    round: u32,
    claim: Claim,
) -> Vec<SignedStatement> {
    signers
        .into_iter()
        .map(|signer| sign_claim(signer, round, claim))
        .collect()
}

/// Creates a block for height 1.
pub(crate) fn create_block(author: u8, payload: &[u8]) -> Block {
    Block {
        height: Height(1),
        parent: Digest::ZERO,
        author: ReplicaId(author),
        payload: payload.to_vec(),
    }
}

pub(crate) fn create_proposal(signer: u8, round: u32, block: &Block) -> Message {
    let claim = Claim::Proposal {
        block_digest: block.compute_digest(),
        polka_round: None,
    };
    Message::Proposal {
        proposal: sign_claim(signer, round, claim),
        block: Arc::new(block.clone()),
    }
}

/// Returns the round and claim of each vote in `output`.
pub(crate) fn list_votes(output: &Output) -> BTreeSet<(u32, Claim)> {
    let votes = output
        .messages
        .iter()
        .filter(|message| matches!(message, Message::Vote(_)));
    votes
        .flat_map(Message::get_statements)
        .map(|vote| (vote.statement.round, vote.statement.claim))
        .collect()
}
