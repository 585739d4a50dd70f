//! Takes the frames and datagrams of each feed, and charges them to the replica's budget.

use std::time::Duration;

use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::datagram::{ChainTag, DATA_FRAGMENT_COUNT, DatagramBody, FeedDatagram};
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{ChainExtension, MonotonicTime, ReplicaId};

use super::{FeedError, Subscriber};

/// A feed that is silent for this long, or this far behind the others, is no substitute for a
/// suspended one. It exceeds the spread of commits and delays between continents.
const SUBSTITUTE_LAG_MAX: Duration = Duration::from_millis(400);

/// How a message counts against its replica's budget.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Charge {
    /// The gateway has requested it from this replica alone.
    Exempt,
    Normal,
    Redundant,
    /// A redundant signature that abandons a chain for none, so another is due at each tick.
    Unchained,
}

impl Subscriber {
    /// Handles the result of decoding a frame of `size` bytes.
    pub(crate) fn handle_frame(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        size: usize,
        message: Result<FeedMessage, DecodeError>,
    ) -> Result<(), FeedError> {
        self.bundle.get_replica_keys(replica)?;
        if self.budgets.is_suspended(replica) {
            return Ok(());
        }
        let charge = message.as_ref().map_or(Charge::Redundant, |message| {
            self.classify_message(replica, message)
        });
        let result = message
            .map_err(FeedError::from)
            .and_then(|message| self.handle_message(now, replica, message));
        self.finish_input(now, replica, size, charge, result)
    }

    pub(crate) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        bytes: &[u8],
    ) -> Result<(), FeedError> {
        self.bundle.get_replica_keys(replica)?;
        let feed = &mut self.feeds[usize::from(replica.0)];
        // Anybody can send a datagram without the token, so the replica is not charged for it.
        if !feed.is_connected || !bytes.ends_with(&feed.path.token) {
            return Ok(());
        }
        let mut charge = Charge::Normal;
        let result = match FeedDatagram::decode(bytes).map(|datagram| datagram.body) {
            Ok(DatagramBody::Ticket(ticket)) => {
                feed.path.set_ticket(now, ticket);
                Ok(())
            }
            Ok(DatagramBody::Extension {
                sequence,
                chain,
                extension,
                overlap_extensions,
            }) => {
                feed.path.record_sequence(now, sequence);
                let result = self.extend_chain(now, replica, chain, extension);
                result.and(
                    overlap_extensions
                        .into_iter()
                        .try_for_each(|(chain, extension)| {
                            self.handle_message(
                                now,
                                replica,
                                FeedMessage::OverlapExtension(chain, extension),
                            )
                        }),
                )
            }
            Ok(DatagramBody::Fragment { sequence, fragment }) => {
                feed.path.record_sequence(now, sequence);
                // Three fragments are charged with their frame. The fourth is the gateway's choice.
                feed.fragment_count += 1;
                if let Some(frame) = feed.path.assembler.insert_fragment(sequence, fragment) {
                    feed.fragment_count = 0;
                    return self.handle_frame(
                        now,
                        replica,
                        DATA_FRAGMENT_COUNT * bytes.len(),
                        codec::decode(&frame, frame.len()),
                    );
                }
                if feed.fragment_count <= DATA_FRAGMENT_COUNT {
                    charge = Charge::Exempt;
                }
                Ok(())
            }
            Ok(DatagramBody::Probe(_)) => Ok(()),
            Err(error) => Err(error.into()),
        };
        self.finish_input(now, replica, bytes.len(), charge, result)
    }

    /// Returns whether the caller must keep the connection to `replica` closed.
    pub(crate) fn is_suspended(&self, replica: ReplicaId) -> bool {
        self.budgets.is_suspended(replica)
    }

    pub(crate) fn poll_datagram(&mut self) -> Option<(ReplicaId, Vec<u8>)> {
        self.probes.pop_front()
    }

    pub(super) fn handle_transport_timeout(&mut self, now: MonotonicTime) {
        if self
            .poll_suspension_timeout()
            .is_some_and(|timeout| timeout <= now)
        {
            let has_quorum = now < self.find_quorum_end_time(None);
            self.budgets
                .end_suspensions(if has_quorum { now } else { MonotonicTime::MAX });
        }
        self.update_routes(now);
    }

    fn update_routes(&mut self, now: MonotonicTime) {
        self.update_standby(now);
        // At a low rate of loss, some feeds have not yet seen one.
        let lossy_feeds = self
            .feeds
            .iter()
            .filter(|feed| feed.path.has_recent_loss(now));
        let is_uplink_lossy = lossy_feeds.count() > self.bundle.get_fault_count_max();
        for replica in self.bundle.iter_replica_ids() {
            let feed = &mut self.feeds[usize::from(replica.0)];
            let was_standby = feed.path.has_standby_route();
            let request = feed.path.poll_request(now, is_uplink_lossy);
            self.requests
                .extend(request.map(|request| (replica, request)));
            if !was_standby {
                continue;
            }
            feed.standby_time = Some(now);
            // A standby feed is not idle, and its probes keep the NAT entry.
            self.record_activity(now, replica);
            // Without a route, the replica cannot send a deferred attestation.
            if request == Some(FeedRequest::SetDatagramRoute(None)) {
                self.repair_feed(now, replica);
            }
        }
    }

    fn record_activity(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let probe = self.feeds[usize::from(replica.0)].path.record_message(now);
        self.probes
            .extend(probe.map(|probe| (replica, codec::encode(&probe))));
    }

    pub(super) fn poll_transport_timeout(&self) -> Option<MonotonicTime> {
        let timeouts = self
            .feeds
            .iter()
            .filter_map(|feed| feed.path.poll_timeout());
        timeouts.chain(self.poll_suspension_timeout()).min()
    }

    fn poll_suspension_timeout(&self) -> Option<MonotonicTime> {
        let end_time = self.budgets.iter_suspension_end_times().min()?;
        Some(end_time.min(self.find_quorum_end_time(None)))
    }

    fn classify_message(&mut self, replica: ReplicaId, message: &FeedMessage) -> Charge {
        let feed = &mut self.feeds[usize::from(replica.0)];
        match message {
            FeedMessage::Snapshot(_) if feed.requested_snapshot_count > 0 => {
                feed.requested_snapshot_count -= 1;
                return Charge::Exempt;
            }
            FeedMessage::EpochChange(change)
                if change.next_bundle.epoch <= self.bundle.epoch.next() =>
            {
                let is_repeated = change.next_bundle.epoch <= feed.received_epoch;
                if let Some(count) = feed.subscription_count.checked_sub(is_repeated.into()) {
                    feed.subscription_count = count;
                    feed.received_epoch = change.next_bundle.epoch;
                    return Charge::Exempt;
                }
            }
            FeedMessage::Update(_) => feed.is_attestation_expected = true,
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                // A datagram can overtake its update, which another replica has then usually sent.
                let is_first = feed.attestations.find_candidate(*header_hash).is_none()
                    && self.site_sync.contains_header(*header_hash);
                if !std::mem::take(&mut feed.is_attestation_expected) && !is_first {
                    let current = feed
                        .attestations
                        .find_candidate(self.site_sync.get_header_hash());
                    let has_chain =
                        current.is_some_and(|candidate| candidate.attestation.chain.is_some());
                    return if has_chain && attestation.chain.is_none() {
                        Charge::Unchained
                    } else {
                        Charge::Redundant
                    };
                }
            }
            _ => {}
        }
        Charge::Normal
    }

    fn extend_chain(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        chain: ChainTag,
        extension: ChainExtension,
    ) -> Result<(), FeedError> {
        let feed = &mut self.feeds[usize::from(replica.0)];
        let result = feed
            .attestations
            .apply_extension(now, Some(chain), extension);
        let is_unknown = result == Err(FeedError::UnexpectedExtension);
        let was_unknown = std::mem::replace(&mut feed.is_chain_unknown, is_unknown);
        if !is_unknown {
            let header_hash = result?;
            feed.repair_timeout = Duration::ZERO;
            if let Some(candidate) = feed.attestations.find_candidate(header_hash) {
                feed.delays.record_value(now, candidate.expiry);
            }
            return self.handle_attested_header(header_hash);
        }
        // One value can overtake its attestation. After two, the attestation is probably lost.
        if was_unknown {
            self.repair_feed(now, replica);
        }
        Ok(())
    }

    fn finish_input(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        size: usize,
        charge: Charge,
        result: Result<(), FeedError>,
    ) -> Result<(), FeedError> {
        let is_invalid = result
            .as_ref()
            .is_err_and(|error| error.get_faulty_replica().is_none());
        if charge != Charge::Exempt {
            self.budgets
                .charge_message(now, replica, size, is_invalid || charge != Charge::Normal);
        }
        if self
            .budgets
            .should_suspend(now, replica, charge == Charge::Unchained)
            && now < self.find_quorum_end_time(Some(replica))
        {
            self.handle_disconnected(replica);
            self.update_routes(now);
            return Err(FeedError::BudgetExceeded(
                self.budgets.start_suspension(now, replica),
            ));
        }
        self.record_activity(now, replica);
        self.update_routes(now);
        result
    }

    /// Returns until when the connected feeds other than `excluded` count as a fresh quorum. Feeds
    /// are suspended only while the others are one, so a budget never leaves a site without leases.
    fn find_quorum_end_time(&self, excluded: Option<ReplicaId>) -> MonotonicTime {
        let connected = self.feeds.iter().filter(|feed| feed.is_connected);
        let mut candidates: Vec<_> = connected
            .filter_map(|feed| {
                feed.attestations
                    .find_candidate(self.site_sync.get_header_hash())
            })
            .filter(|candidate| Some(candidate.attestation.replica) != excluded)
            .collect();
        candidates.sort_unstable_by_key(|candidate| candidate.expiry);
        if let Some(&reference) = candidates
            .iter()
            .nth_back(self.bundle.get_fault_count_max())
        {
            candidates
                .retain(|candidate| candidate.expiry + SUBSTITUTE_LAG_MAX >= reference.expiry);
        }
        // A standby feed counts as fresh until it has had the time to resume.
        let mut fresh_times = self
            .feeds
            .each_ref()
            .map(|feed| feed.standby_time.filter(|_| feed.is_connected));
        if let Some(excluded) = excluded {
            fresh_times[usize::from(excluded.0)] = None;
        }
        for candidate in candidates {
            let time = &mut fresh_times[usize::from(candidate.attestation.replica.0)];
            *time = (*time).max(Some(candidate.arrival_time));
        }
        fresh_times.sort_unstable();
        let oldest = fresh_times[fresh_times.len() - self.bundle.get_quorum_size()];
        oldest.map_or(MonotonicTime::ZERO, |time| time + SUBSTITUTE_LAG_MAX)
    }
}
