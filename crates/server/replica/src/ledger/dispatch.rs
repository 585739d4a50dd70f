//! Routes each input of the ledger to the parts that it concerns.

use qlease_core::{Digest, Height, MonotonicTime, ReplicaId};
use qlease_registry::{
    Refusal, RefusedDecision, Rejection, Request, Response, SignedDecision, VerifiedSignatures,
};

use super::availability::send_holdings;
use super::clients::{RequestOutcome, RequestScope};
use super::evidence::Violation;
use super::sessions::SessionChange;
use super::{Ledger, audit_repair, decision_transfer, proposal_transfer};
use crate::ReplicaError;
use crate::event::{LedgerEvent, Requester};
use crate::input::LedgerInput;
use crate::message::{
    ANNOUNCEMENT_COUNT_MAX, AUDIT_ENTRIES_FLAG, Heartbeat, PeerMessage, Segment, SnapshotScope,
};

impl Ledger {
    pub(crate) fn handle_input(
        &mut self,
        now: MonotonicTime,
        input: LedgerInput,
    ) -> Result<(), ReplicaError> {
        match input {
            LedgerInput::PeerConnected(peer) => {
                self.reset_backoff(now, peer);
                self.send_heartbeat(now, [peer]);
            }
            LedgerInput::Peer(peer, message) => self.handle_peer_message(now, peer, message)?,
            LedgerInput::MalformedFrame(peer, error) => {
                self.context
                    .evidence
                    .record_violation(peer, Violation::InvalidMessage, error)
            }
            LedgerInput::Client(client, request, verified_signatures) => {
                self.handle_client_request(
                    now,
                    Requester {
                        client,
                        request_id: request.id,
                    },
                    request.request,
                    verified_signatures,
                )?;
            }
            LedgerInput::UploadProgress => self.bulk.record_upload_progress(now),
            LedgerInput::Subscribe(link, site) => self.gateways.add_subscription(link, site),
            LedgerInput::Unsubscribe(link) => self.gateways.remove_subscription(link),
        }
        Ok(())
    }

    fn handle_client_request(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        request: Request,
        verified_signatures: Option<VerifiedSignatures>,
    ) -> Result<(), ReplicaError> {
        let bulk_arrival_count = self.mempool.get_bulk_arrival_count();
        let decision = match &request {
            Request::Submit(signed) => Some(RefusedDecision::from(signed)),
            _ => None,
        };
        let is_refusal_poll = matches!(request, Request::GetRefusals { .. });
        let mut scope = RequestScope {
            context: &mut self.context,
            mempool: &mut self.mempool,
            phase: &self.phase,
            peers: &self.peers,
            epochs: self.reconfiguration.get_epochs(),
            gateways: &self.gateways,
            verified_signatures,
        };
        match self
            .clients
            .handle_request(&mut scope, now, requester, request)?
        {
            RequestOutcome::Handled => {}
            RequestOutcome::Respond(response) => match *response {
                // A collector with limited sites asks each second, which would use up the records' rate.
                Response::Rejected(rejection) if !is_refusal_poll => {
                    self.refuse_request(now, requester, decision, rejection)
                }
                response => self.send_response_if_active(requester, response),
            },
            RequestOutcome::ReportStatus => {
                let event =
                    LedgerEvent::StatusRequested(requester, Box::new(self.create_status(now)));
                self.context.events.push_back(event);
            }
        }
        if self.mempool.get_bulk_arrival_count() > bulk_arrival_count {
            self.bulk.record_upload_progress(now);
        }
        Ok(())
    }

    /// Records and sends a `rejection`, unless the state may be stale (R6).
    pub(super) fn refuse_request(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        decision: Option<RefusedDecision>,
        rejection: Rejection,
    ) {
        if let (None, Some(registry)) = (self.find_inactivity(), self.phase.get_registry()) {
            let caller = requester.client.key_hash;
            let refusal = Refusal {
                caller,
                operator: (registry.find_operator(&caller)).map(|operator| operator.name.clone()),
                decision,
                rejection: rejection.clone(),
            };
            self.context.metrics.refused_requests.inc();
            (self.clients.refusals).add_refusal(self.context.read_second(now), refusal);
        }
        self.send_response_if_active(requester, Response::Rejected(rejection));
    }

    fn handle_peer_message(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        message: PeerMessage,
    ) -> Result<(), ReplicaError> {
        match message {
            PeerMessage::Consensus(message) => {
                if let Some(log) = self.phase.get_log_mut() {
                    log.voter.consensus.handle_message(peer, message);
                }
            }
            PeerMessage::CompactProposal(compact) => {
                self.proposal_transfer.add_proposal(peer, compact);
                self.expand_proposals(now);
            }
            PeerMessage::GetProposal {
                block_digest,
                known,
            } => {
                let response = self.proposal_transfer.create_response(block_digest, known);
                self.send_peer_response(now, peer, response);
            }
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(now, peer, heartbeat)?,
            PeerMessage::GetDecisions(digests) => {
                let response = decision_transfer::create_response(
                    &self.mempool,
                    self.phase.get_height().next(),
                    &digests,
                );
                self.send_peer_response(now, peer, Some(response));
            }
            PeerMessage::Decisions(decisions) => self.handle_decisions(now, peer, decisions)?,
            PeerMessage::Holdings(names) => self.handle_holdings(now, peer, &names),
            PeerMessage::BulkDecisions(digests) => {
                self.mempool.add_holder(now, peer, &digests);
                self.bulk
                    .handle_announcement(&self.context, &self.mempool, now, peer, digests)?
            }
            PeerMessage::GetBlocks { first_height } => {
                self.send_blocks(now, peer, first_height, None)?
            }
            PeerMessage::Blocks(blocks) => self.handle_blocks(now, peer, blocks)?,
            PeerMessage::GetCompactBlock { height, known } => {
                self.send_blocks(now, peer, height, Some(known))?
            }
            PeerMessage::CompactBlock(certificate, compact) => {
                self.handle_compact_block(now, peer, certificate, compact)?
            }
            PeerMessage::Manifest(manifest) => self.handle_manifest(now, peer, &manifest)?,
            PeerMessage::GetChunk { index } => self.send_chunk(now, peer, index)?,
            PeerMessage::Chunk(chunk) if chunk.index >= AUDIT_ENTRIES_FLAG => {
                audit_repair::store_entries(&mut self.context, peer, chunk)?
            }
            PeerMessage::Chunk(chunk) => self.handle_chunk(now, peer, chunk)?,
            PeerMessage::OpenTransfer { id, credit } => {
                self.outgoing_transfers.open_transfer(peer, id, credit)
            }
            PeerMessage::Credit { id, credit } => self.outgoing_transfers.send_segments(
                now,
                peer,
                id,
                credit,
                &mut self.context.outbox,
            ),
            PeerMessage::CloseTransfer(id) => self.outgoing_transfers.close_transfer(peer, id),
            PeerMessage::Segment(segment) => self.handle_segment(now, peer, segment)?,
            PeerMessage::GetEpochChanges(epoch) => {
                self.reconfiguration
                    .send_epoch_proofs(&mut self.context, peer, epoch)
            }
            PeerMessage::KeyRegistration(registration) => {
                if let Some(log) = self.phase.get_log() {
                    self.mempool
                        .add_key_registration(now, &log.state.registry, registration);
                }
            }
            PeerMessage::Closing(epoch, closing) => {
                let certified =
                    self.reconfiguration
                        .handle_closing(&mut self.context, peer, epoch, closing);
                self.adopt_change(certified)?;
            }
            PeerMessage::EpochChange(change) => {
                let certified =
                    self.reconfiguration
                        .handle_epoch_change(&mut self.context, peer, change);
                self.adopt_change(certified)?;
            }
            PeerMessage::ActivationApproval(approval) => {
                self.activation.add_approval(peer, approval)
            }
            PeerMessage::ClockReply { sent_at, .. } => self
                .context
                .incoming_transfers
                .record_round_trip(now, peer, sent_at),
            // Routed to the attester.
            PeerMessage::ClockProbe { .. } => {}
        }
        Ok(())
    }

    fn handle_holdings(&mut self, now: MonotonicTime, peer: ReplicaId, names: &[Digest]) {
        if self.mempool.add_holder(now, peer, names) {
            // It announces the next decisions that the peer lacks.
            self.send_heartbeat(now, [peer]);
        }
    }

    fn send_blocks(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        height: Height,
        known: Option<Vec<Digest>>,
    ) -> Result<(), ReplicaError> {
        let response = self
            .block_sync
            .create_response(&self.context, now, peer, height, known);
        let response = self.context.handle_audit_damage(response)?;
        self.send_peer_response(now, peer, response);
        Ok(())
    }

    fn send_chunk(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        index: u32,
    ) -> Result<(), ReplicaError> {
        let storage = &*self.context.storage;
        let response = if index >= AUDIT_ENTRIES_FLAG {
            audit_repair::create_response(&*storage.open_view()?, index)
        } else {
            self.snapshot_server.create_response(peer, index, storage)
        };
        let response = self.context.handle_audit_damage(response)?;
        self.send_peer_response(now, peer, response);
        Ok(())
    }

    fn send_peer_response(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        response: Option<PeerMessage>,
    ) {
        self.outgoing_transfers
            .send_response(now, peer, response, &mut self.context.outbox);
    }

    fn handle_segment(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        segment: Segment,
    ) -> Result<(), ReplicaError> {
        match self
            .context
            .incoming_transfers
            .handle_segment(now, peer, segment)
        {
            Ok(Some(response)) => {
                self.handle_decisions(
                    now,
                    peer,
                    proposal_transfer::list_large_decisions(&response),
                )?;
                self.handle_peer_message(now, peer, response)?;
            }
            Ok(None) => {}
            Err(error) => {
                self.context
                    .evidence
                    .record_violation(peer, Violation::InvalidMessage, error)
            }
        }
        Ok(())
    }

    fn handle_decisions(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        decisions: Vec<SignedDecision>,
    ) -> Result<(), ReplicaError> {
        let digests = decision_transfer::add_forwarded_decisions(
            &self.context,
            &self.phase,
            &mut self.mempool,
            &self.peers,
            now,
            decisions,
        )?;
        self.decision_fetcher
            .handle_response(&mut self.context, peer, &digests);
        Ok(())
    }

    fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        mut heartbeat: Heartbeat,
    ) -> Result<(), ReplicaError> {
        // What the logs lack of the recorded progress is known, and was handled when they were loaded.
        let recorded = self.context.progress_record.get_own_progress();
        if let (Some((_, mark)), Some(log)) = (&heartbeat.echo, self.phase.get_log())
            && self
                .recovery
                .detect_rollback(mark, log.voter.get_progress().max(recorded))
        {
            self.start_rejoining(&format!(
                "replica {peer} proves that this replica was at height {} before",
                mark.progress.height
            ))?;
        }
        // A rejoining replica has signed nothing, so no mark of it may prove a rollback.
        if !heartbeat.is_rejoining {
            self.context
                .progress_record
                .raise_mark(peer, heartbeat.progress);
        }
        self.recovery.handle_heartbeat(peer, &heartbeat);
        let peer_position = (heartbeat.open_epoch, heartbeat.height);
        let request = heartbeat
            .snapshot_request
            .filter(|request| match request.scope {
                SnapshotScope::State => self.context.disk.has_state,
                SnapshotScope::Audit => self.context.disk.has_audit_log,
            });
        self.snapshot_server
            .handle_request(now, peer, request, &mut self.context.outbox);
        let mut announced = std::mem::take(&mut heartbeat.pending);
        self.update_peer(now, peer, heartbeat);
        // A peer that lacks several changes requests them from one replica at a time.
        if peer_position.0.next() >= self.reconfiguration.get_epochs().find_open_epoch() {
            self.reconfiguration.repeat_epoch_proofs(
                &mut self.context,
                now,
                self.phase.get_height(),
                peer,
                peer_position,
            );
        }
        announced.truncate(ANNOUNCEMENT_COUNT_MAX);
        self.mempool.add_holder(now, peer, &announced);
        if self.activity.is_active() {
            // The peer has lost a report, or holds the decision with another signature.
            let mut held = announced.clone();
            held.retain(|digest| self.mempool.get_decision(digest).is_some());
            send_holdings(&mut self.context, [peer], &held);
        }
        if !self.activity.is_active() {
            announced.clear();
        }
        self.decision_fetcher.handle_announcement(
            &mut self.context,
            &self.mempool,
            now,
            peer,
            announced,
        )
    }

    fn update_peer(&mut self, now: MonotonicTime, peer: ReplicaId, heartbeat: Heartbeat) {
        let was_connected = self.peers.iter_connected(now).any(|(id, _)| id == peer);
        let change = self.peers.handle_heartbeat(now, peer, heartbeat);
        if change == SessionChange::Started {
            self.outgoing_transfers.remove_peer(peer);
            self.mempool.remove_holder(peer);
        }
        if !was_connected || change == SessionChange::Started {
            self.reset_backoff(now, peer);
        }
        if change == SessionChange::Duplicated {
            self.context.evidence.record_violation(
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
    fn reset_backoff(&mut self, now: MonotonicTime, peer: ReplicaId) {
        self.outgoing_transfers.handle_reconnection(now, peer);
        self.context.incoming_transfers.handle_reconnection(peer);
        self.decision_fetcher.reset_backoff(peer);
        self.holding_reporter.handle_reconnection(peer);
        self.reconfiguration.reset_backoff(peer);
        if let Some(log) = self.phase.get_log_mut() {
            log.voter.consensus.handle_reconnection();
        }
    }
}
