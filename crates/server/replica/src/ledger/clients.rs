//! Requests of operator clients.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::directory::DirectoryStatement;
use qlease_core::itinerary::Departures;
use qlease_core::{Digest, MonotonicTime, WallTime};
use qlease_registry::{
    Command, DecisionDigest, DecisionRecord, OperatorLimits, Query, Rejection, Request, Response,
    SignedDecision, StoredDecision, VerifiedSignatures, check_retired_replica_keys,
    find_stored_decision,
};

use super::activation::check_activation;
use super::context::Context;
use super::epochs::Epochs;
use super::gateways::{
    Gateways, has_gateway_access, list_itineraries, list_report_readers, list_site_gateways,
    read_move_document, read_site_map, sign_zone_table,
};
use super::mempool::{Mempool, Source};
use super::peers::Peers;
use super::phase::Phase;
use super::records::RegistryRecords;
use super::refusals::RefusalLog;
use super::search_index::IndexedRecords;
use super::state_export::StateExports;
use crate::ReplicaError;
use crate::event::{LedgerEvent, Requester};

/// The shortest time between two receipts for operators who have been removed.
const REMOVED_AUTHOR_INTERVAL: Duration = Duration::from_millis(100);

/// What remains to be done for a request.
pub(super) enum RequestOutcome {
    /// The responses are queued, or follow when the decision commits.
    Handled,
    /// The response depends on the current state, so only an active replica may send it (R6).
    Respond(Box<Response>),
    ReportStatus,
}

/// The parts of the ledger that a request may read or change.
pub(super) struct RequestScope<'a> {
    pub(super) context: &'a mut Context,
    pub(super) mempool: &'a mut Mempool,
    pub(super) phase: &'a Phase,
    pub(super) peers: &'a Peers,
    pub(super) epochs: &'a Epochs,
    pub(super) gateways: &'a Gateways,
    /// What the network thread has verified of a submitted decision.
    pub(super) verified_signatures: Option<VerifiedSignatures>,
}

#[derive(Default)]
pub(super) struct Clients {
    next_removed_author_at: MonotonicTime,
    pub(super) state_exports: StateExports,
    pub(super) refusals: RefusalLog,
}

impl Clients {
    pub(super) fn handle_request(
        &mut self,
        scope: &mut RequestScope,
        now: MonotonicTime,
        requester: Requester,
        request: Request,
    ) -> Result<RequestOutcome, ReplicaError> {
        let caller = requester.client.key_hash;
        let time = scope.context.cluster_clock.get_time(now);
        let (limits, caller_rejection) = identify_operator(scope.phase, &caller, time);
        let response = match request {
            Request::GetEpochChanges { after } | Request::GetEpochChange(after) => {
                let mut changes = scope.epochs.list_changes(after);
                if let Request::GetEpochChange(_) = request {
                    changes.truncate(1);
                }
                let response = Response::EpochChanges(changes);
                scope
                    .context
                    .events
                    .push_back(LedgerEvent::Forward(requester.create_response(response)));
                None
            }
            Request::GetZoneTable {
                site,
                zone_count_min,
            } => {
                let (options, phase) = (&scope.context.options, scope.phase);
                let table = sign_zone_table(options, phase, &caller, site, zone_count_min);
                Some(Response::ZoneTable(table))
            }
            Request::GetSiteMap { site } => Some(read_site_map(scope.phase, &caller, site)),
            Request::GetItineraryHashes(ids) => Some(list_itineraries(scope.phase, &caller, &ids)),
            Request::GetMoveDocument(hash) => Some(read_move_document(scope.phase, &caller, &hash)),
            Request::GetSiteGatewayKeys => Some(match scope.phase.get_registry() {
                Some(registry) => Response::SiteGatewayKeys(list_site_gateways(registry, &caller)),
                None => create_stateless_response(),
            }),
            Request::GetOperatorKeys if has_gateway_access(scope.phase, &caller) => Some(
                Response::OperatorKeys(list_report_readers(scope.phase, &caller, time)),
            ),
            Request::SignDirectory { known_version }
                if has_gateway_access(scope.phase, &caller) =>
            {
                Some(scope.sign_directory(known_version))
            }
            Request::Submit(signed)
                if caller_rejection.is_some() && signed.decision.author == caller =>
            {
                self.follow_removed_author(
                    scope,
                    now,
                    requester,
                    &signed.compute_digest(),
                    caller_rejection,
                )?
            }
            // R3: a rejection would say that the decision changed nothing, but it may have applied,
            // and may even be the one that removed the caller.
            Request::Submit(_) if caller_rejection.is_some() => {
                caller_rejection.map(|rejection| Response::Unavailable(rejection.to_string()))
            }
            // Faulty replicas know every decision, and must not be able to order receipts for them.
            _ if caller_rejection.is_some() => caller_rejection.map(Response::Rejected),
            Request::Submit(signed) => scope.submit_decision(now, requester, signed)?,
            Request::GetReceipt(digest) => {
                (!scope.follow_decision(requester, &digest)?).then_some(Response::UnknownDecision)
            }
            Request::GetOperatorKeys => Some(Response::OperatorKeys(list_report_readers(
                scope.phase,
                &caller,
                time,
            ))),
            Request::SignDirectory { known_version } => Some(scope.sign_directory(known_version)),
            Request::SignDepartures(departures) => Some(scope.sign_departures(&departures)),
            Request::GetSubscriptions => Some(Response::Subscriptions(
                scope.gateways.list_subscriptions(limits),
            )),
            Request::GetStatePage { .. } | Request::GetRefusals { .. } | Request::ReportBackup
                if limits.is_some_and(|limits| limits.read_sites.is_some()) =>
            {
                Some(Response::Rejected(Rejection::OutsideSites))
            }
            Request::GetRefusals { first_second } => {
                let page =
                    (self.refusals).create_page(first_second, scope.context.read_second(now));
                Some(Response::Refusals(page))
            }
            Request::ReportBackup => Some(scope.count_backup()),
            Request::GetDiskUsage => Some(scope.get_disk_usage()),
            Request::GetStatePage { sequence, index } => Some(match scope.phase.get_registry() {
                Some(registry) => (self.state_exports).create_response(
                    scope.context,
                    registry,
                    now,
                    sequence,
                    index,
                )?,
                None => create_stateless_response(),
            }),
            Request::GetStatus => return Ok(RequestOutcome::ReportStatus),
            Request::Query(query) => Some(self.answer_query(scope, now, requester, &query)?),
        };
        Ok(response.map_or(RequestOutcome::Handled, |response| {
            RequestOutcome::Respond(Box::new(response))
        }))
    }

    fn answer_query(
        &mut self,
        scope: &mut RequestScope,
        now: MonotonicTime,
        requester: Requester,
        query: &Query,
    ) -> Result<Response, ReplicaError> {
        let Some(registry) = scope.phase.get_registry() else {
            return Ok(create_stateless_response());
        };
        if let Query::LogMatches(search) = query {
            scope.context.advance_search_index(scope.phase, now)?;
            let indexed_count = scope.context.search_index.get_last_sequence();
            if indexed_count < search.last_sequence {
                return Ok(Response::Unavailable(format!(
                    "search index has {indexed_count} of {} decisions so far",
                    search.last_sequence
                )));
            }
        }
        let records = IndexedRecords {
            index: &scope.context.search_index,
            records: RegistryRecords::new(scope.context.storage.open_view()?),
        };
        let response = registry.answer_query(&requester.client.key_hash, query, &records)?;
        drop(records);
        // The registry gives this response only for want of an audit entry.
        if let Response::Unavailable(cause) = &response {
            scope.context.report_audit_damage(cause)?;
        }
        Ok(response)
    }

    /// An operator who has been removed may still learn the outcome of their own decisions.
    fn follow_removed_author(
        &mut self,
        scope: &mut RequestScope,
        now: MonotonicTime,
        requester: Requester,
        digest: &DecisionDigest,
        rejection: Option<Rejection>,
    ) -> Result<Option<Response>, ReplicaError> {
        if now < self.next_removed_author_at {
            return Ok(Some(Response::Unavailable(
                "too many requests by removed operators".into(),
            )));
        }
        if !scope.follow_decision(requester, digest)? {
            return Ok(rejection.map(Response::Rejected));
        }
        self.next_removed_author_at = now + REMOVED_AUTHOR_INTERVAL;
        Ok(None)
    }
}

impl RequestScope<'_> {
    fn count_backup(&self) -> Response {
        self.context.metrics.backups.inc();
        Response::BackupReported
    }

    fn get_disk_usage(&self) -> Response {
        Response::DiskUsage(self.context.metrics.get_disk_usage())
    }

    fn submit_decision(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        signed: SignedDecision,
    ) -> Result<Option<Response>, ReplicaError> {
        let digest = signed.compute_digest();
        if self.follow_decision(requester, &digest)? {
            return Ok(None);
        }
        let Some(log) = self.phase.get_log() else {
            return Ok(Some(create_stateless_response()));
        };
        if let Err(cause) = check_activation(self.context, self.peers, now, &signed) {
            return Ok(Some(Response::Unavailable(cause)));
        }
        // R3: this is no rejection, because a replica of an earlier release may still propose it.
        if let Command::Configure { change, .. } = &signed.decision.command
            && let Err(cause) = check_retired_replica_keys(
                change,
                log.state.registry.get_trust_bundle(),
                self.epochs.iter_bundles(),
            )
        {
            return Ok(Some(Response::Unavailable(cause.to_string())));
        }
        let is_added = match self.mempool.add_decision(
            now,
            &log.state.registry,
            signed,
            Source::Client(self.verified_signatures.take()),
        ) {
            Ok(has_room) => has_room && self.mempool.add_requester(&digest, requester),
            Err(rejection) => return Ok(Some(Response::Rejected(rejection))),
        };
        Ok((!is_added).then(|| Response::Unavailable("too many decisions are pending".into())))
    }

    /// Arranges the responses for a pending or applied decision, or returns false if it is neither.
    fn follow_decision(
        &mut self,
        requester: Requester,
        digest: &DecisionDigest,
    ) -> Result<bool, ReplicaError> {
        let Some(registry) = self.phase.get_registry() else {
            return Ok(false);
        };
        if self.mempool.add_requester(digest, requester) {
            return Ok(true);
        }
        let Some(stored) = find_stored_decision(
            &RegistryRecords::new(self.context.storage.open_view()?),
            digest,
        )?
        else {
            return Ok(false);
        };
        match stored.omit_pruned_result(registry.get_pruned_sequence()) {
            StoredDecision::Record(record) => {
                report_decision(self.context, requester, record.into())
            }
            StoredDecision::Pruned(sequence) => (self.context.outbox)
                .push_transmit(requester.create_response(Response::Pruned(sequence))),
        }
        Ok(true)
    }

    fn sign_departures(&self, departures: &Departures) -> Response {
        let Some(registry) = self.phase.get_registry() else {
            return create_stateless_response();
        };
        match registry.create_departure_statement(departures) {
            Ok(statement) => {
                Response::DepartureSignature(self.context.options.identity_key.sign(&statement))
            }
            Err(cause) => Response::Unavailable(cause),
        }
    }

    fn sign_directory(&self, known_version: u64) -> Response {
        let Some(log) = self.phase.get_log() else {
            return create_stateless_response();
        };
        let registry = &log.state.registry;
        let directory = registry.get_gateway_directory();
        Response::SignedDirectory((directory.version > known_version).then(|| {
            let statement = DirectoryStatement::new(registry.get_trust_bundle(), directory);
            (
                directory.clone(),
                self.context.options.identity_key.sign(&statement),
            )
        }))
    }
}

/// Returns the limits of `caller`, or why it is no operator at `time`. Without a state, neither is known.
fn identify_operator<'a>(
    phase: &'a Phase,
    caller: &Digest,
    time: WallTime,
) -> (Option<&'a OperatorLimits>, Option<Rejection>) {
    match (phase.get_registry()).map(|registry| registry.require_current_operator(caller, time)) {
        Some(Ok(operator)) => (Some(&operator.limits), None),
        Some(Err(rejection)) => (None, Some(rejection)),
        None => (None, None),
    }
}

/// Reports a durable decision, and has the attester send its receipt after the delay (R2).
pub(super) fn report_decision(
    context: &mut Context,
    requester: Requester,
    record: Arc<DecisionRecord>,
) {
    context.outbox.push_transmit(
        requester.create_response(Response::Committed(DecisionRecord::clone(&record))),
    );
    context
        .events
        .push_back(LedgerEvent::ReceiptRequested(requester, record));
}

fn create_stateless_response() -> Response {
    Response::Unavailable(super::activity::Inactivity::NoState.to_string())
}
