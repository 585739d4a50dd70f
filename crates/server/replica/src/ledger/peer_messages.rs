//! Messages from and heartbeats to the other replicas.

use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};
use qlease_registry::{DecisionDigest, SignedDecision, find_decision_record};

use super::Ledger;
use super::block_space::BLOCK_WEIGHT_MAX;
use super::evidence::Violation;
use super::records::RegistryRecords;
use super::sessions::SessionChange;
use super::state::read_blocks;
use crate::ReplicaError;
use crate::link::{LinkId, encode_frame};
use crate::message::{Heartbeat, PeerMessage, Progress, SnapshotScope};

/// R8: a decision is announced to the peers once it has been pending for this long. Clients send
/// to all replicas, so most decisions commit earlier and are never forwarded.
const ANNOUNCEMENT_AGE: Duration = Duration::from_millis(100);

/// The age for a decision behind a full block of its author's. The next block cannot contain it, and
/// a peer that lacks it is probably still receiving it from the client.
const BACKLOG_ANNOUNCEMENT_AGE: Duration = Duration::from_secs(1);

/// The most digests in one heartbeat, 4 kB. Later decisions follow as earlier ones commit.
const ANNOUNCEMENT_COUNT_MAX: usize = 128;

impl Ledger {
    pub(super) fn handle_peer_message(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        message: PeerMessage,
    ) -> Result<(), ReplicaError> {
        let link = LinkId::Replica(peer);
        match message {
            PeerMessage::Consensus(message) => {
                if let Some(log) = &mut self.log {
                    log.voter.consensus.handle_message(peer, message);
                }
            }
            PeerMessage::CompactProposal(compact) => self.handle_compact_proposal(peer, &compact),
            PeerMessage::GetProposal {
                block_digest,
                known,
            } => self.send_proposal(peer, block_digest, known),
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(now, peer, heartbeat)?,
            PeerMessage::GetDecisions(digests) => {
                let pending = digests
                    .iter()
                    .take(ANNOUNCEMENT_COUNT_MAX)
                    .filter_map(|digest| self.mempool.get_decision(digest));
                let decisions = self
                    .mempool
                    .select_decisions(self.get_height().next(), pending);
                self.outbox
                    .send_message(link, &PeerMessage::Decisions(decisions));
            }
            PeerMessage::Decisions(decisions) => self.add_forwarded_decisions(now, decisions)?,
            PeerMessage::GetBlocks { first_height } => {
                let blocks = read_blocks(&*self.storage.open_view()?, first_height)?;
                if blocks
                    .first()
                    .is_some_and(|first| first.block.height == first_height)
                {
                    self.outbox.send_message(link, &PeerMessage::Blocks(blocks));
                }
            }
            PeerMessage::Blocks(blocks) => {
                let previous_height = self.get_height();
                self.commit_blocks(now, blocks, Some(peer))?;
                if self.get_height() > previous_height {
                    self.block_sync.handle_new_blocks(peer);
                }
            }
            PeerMessage::Manifest(manifest) => self.handle_manifest(now, peer, manifest)?,
            PeerMessage::GetChunk { index } => {
                self.snapshot_server
                    .send_chunk(peer, index, &*self.storage, &mut self.outbox)?
            }
            PeerMessage::Chunk(chunk) => self.handle_chunk(now, chunk)?,
            PeerMessage::KeyRegistration(registration) => {
                if let Some(log) = &self.log {
                    self.mempool
                        .add_key_registration(now, &log.state.registry, registration);
                }
            }
            PeerMessage::Closing(epoch, closing) => self.handle_closing(peer, epoch, closing)?,
            PeerMessage::EpochChange(change) => self.handle_epoch_change(peer, change)?,
            PeerMessage::ActivationApproval(approval) => {
                self.activation.add_approval(peer, approval)
            }
            // Routed to the attester.
            PeerMessage::ClockProbe { .. } | PeerMessage::ClockReply { .. } => {}
        }
        Ok(())
    }

    pub(super) fn list_peer_ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_id = self.options.id;
        self.options
            .trust_bundle
            .iter_replica_ids()
            .filter(move |id| *id != own_id)
    }

    pub(super) fn broadcast_message(&mut self, message: &PeerMessage) {
        self.outbox.send_frame(
            self.list_peer_ids().map(LinkId::Replica),
            &encode_frame(message),
        );
    }

    pub(super) fn broadcast_heartbeat(&mut self, now: MonotonicTime) {
        self.send_heartbeat(now, self.list_peer_ids());
    }

    pub(super) fn send_heartbeat(
        &mut self,
        now: MonotonicTime,
        peers: impl IntoIterator<Item = ReplicaId>,
    ) {
        let announced = self
            .mempool
            .interleave_queues()
            .take(ANNOUNCEMENT_COUNT_MAX)
            .filter_map(|(pending, preceding_weight)| {
                let age_min = if preceding_weight < BLOCK_WEIGHT_MAX {
                    ANNOUNCEMENT_AGE
                } else {
                    BACKLOG_ANNOUNCEMENT_AGE
                };
                (pending.received_at + age_min <= now).then_some(pending)
            });
        let log = self.log.as_ref();
        let mut heartbeat = Heartbeat {
            session: self.recovery.get_session(),
            is_rejoining: !self.disk.has_votes,
            height: self.get_height().max(self.disk.minimum_height),
            first_block_height: log.map_or(Height(u64::MAX), |log| log.state.first_block_height),
            open_epoch: self.epochs.find_open_epoch(),
            progress: self
                .recovery
                .create_mark(log.map_or(Progress::default(), |log| log.voter.get_progress())),
            echo: None,
            snapshot_request: None,
            pending: announced
                .map(|pending| pending.decision.get_digest())
                .collect(),
        };
        for peer in peers {
            heartbeat.echo = self.peers.get_echo(peer);
            heartbeat.snapshot_request = self
                .download
                .as_ref()
                .map(|download| download.create_request(peer));
            self.outbox.send_message(
                LinkId::Replica(peer),
                &PeerMessage::Heartbeat(heartbeat.clone()),
            );
        }
    }

    fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        mut heartbeat: Heartbeat,
    ) -> Result<(), ReplicaError> {
        if let (Some((_, mark)), Some(log)) = (&heartbeat.echo, &self.log)
            && self
                .recovery
                .detect_rollback(mark, log.voter.get_progress())
        {
            self.start_rejoining(&format!(
                "replica {peer} proves that this replica was at height {} before",
                mark.progress.height
            ))?;
        }
        self.recovery.handle_heartbeat(peer, &heartbeat);
        let peer_position = (heartbeat.open_epoch, heartbeat.height);
        let request = heartbeat
            .snapshot_request
            .filter(|request| match request.scope {
                SnapshotScope::State => self.disk.has_state,
                SnapshotScope::Audit => self.disk.has_audit_log,
            });
        self.snapshot_server
            .handle_request(now, peer, request, &mut self.outbox);
        let announced = std::mem::take(&mut heartbeat.pending);
        self.update_peer(now, peer, heartbeat);
        let own_position = (self.epochs.find_open_epoch(), self.get_height());
        let backoff = &mut self.backoffs.entry(peer).or_default().epoch_proofs;
        if backoff.poll_key(now, &self.options.timeouts, [own_position, peer_position]) {
            self.send_epoch_proofs(peer, peer_position.0);
        }
        self.request_unknown_decisions(now, peer, announced)
    }

    fn update_peer(&mut self, now: MonotonicTime, peer: ReplicaId, heartbeat: Heartbeat) {
        let was_connected = self.peers.iter_connected(now).any(|(id, _)| id == peer);
        let change = self.peers.handle_heartbeat(now, peer, heartbeat);
        if !was_connected || change == SessionChange::Started {
            self.reset_backoff(peer);
        }
        if change == SessionChange::Duplicated {
            self.evidence.record_violation(
                peer,
                Violation::DuplicateProcess,
                "heartbeats alternate between two sessions",
            );
        }
        if change != SessionChange::Unchanged {
            self.send_heartbeat(now, [peer]);
        }
    }

    /// Repeats messages at the shortest interval again, because `peer` may have lost them.
    pub(super) fn reset_backoff(&mut self, peer: ReplicaId) {
        self.backoffs.remove(&peer);
        if let Some(log) = &mut self.log {
            log.voter.consensus.handle_reconnection();
        }
    }

    fn request_unknown_decisions(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        announced: Vec<DecisionDigest>,
    ) -> Result<(), ReplicaError> {
        let mut unknown = Vec::new();
        for digest in announced.into_iter().take(ANNOUNCEMENT_COUNT_MAX) {
            if self.is_active && !self.is_decision_known(&digest)? {
                unknown.push(digest);
            }
        }
        let backoff = &mut self.backoffs.entry(peer).or_default().decision_requests;
        let unknown = backoff.poll_keys(now, &self.options.timeouts, unknown);
        if !unknown.is_empty() {
            self.outbox
                .send_message(LinkId::Replica(peer), &PeerMessage::GetDecisions(unknown));
        }
        Ok(())
    }

    fn add_forwarded_decisions(
        &mut self,
        now: MonotonicTime,
        decisions: Vec<SignedDecision>,
    ) -> Result<(), ReplicaError> {
        for signed in decisions.into_iter().take(ANNOUNCEMENT_COUNT_MAX) {
            // A rejection is no evidence: the sender may have verified at another height.
            if !self.is_decision_known(&signed.compute_digest())?
                && self.check_activation(now, &signed).is_ok()
                && let Some(log) = &self.log
            {
                self.mempool
                    .add_decision(now, &log.state.registry, signed)
                    .ok();
            }
        }
        Ok(())
    }

    fn is_decision_known(&self, digest: &DecisionDigest) -> Result<bool, ReplicaError> {
        Ok(self.mempool.get_decision(digest).is_some()
            || find_decision_record(&RegistryRecords::new(self.storage.open_view()?), digest)?
                .is_some())
    }
}
