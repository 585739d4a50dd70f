//! Takes the frames and datagrams of each feed, and charges them to the replica's budget.

use std::time::Duration;

use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::datagram::{ChainTag, DATA_FRAGMENT_COUNT, DatagramBody, FeedDatagram};
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{ChainExtension, MonotonicTime, ReplicaId};

use super::charge::Charge;
use super::state::FeedEvent;
use super::{FeedError, Subscriber, select_largest};

/// A feed that is silent for this long, or this far behind the others, is no substitute for a
/// suspended one. It exceeds the spread of commits and delays between continents.
const SUBSTITUTE_LAG_MAX: Duration = Duration::from_millis(400);

/// A smaller invalid message is not redundant. A correct replica's refusals are invalid, and so are
/// its chain values after a lost attestation.
const REDUNDANT_SIZE_MIN: usize = 256;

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
        if !self.get_state(replica).is_connected() {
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
        let (path, expected) = (&mut feed.connection.path, &mut feed.connection.expected);
        // Anybody can send a datagram without the token, so the replica is not charged for it.
        if !feed.state.is_connected() || !bytes.ends_with(&path.token) {
            return Ok(());
        }
        let mut charge = Charge::Normal;
        let result = match FeedDatagram::decode(bytes).map(|datagram| datagram.body) {
            Ok(DatagramBody::Ticket(ticket)) if path.record_ticket(now) => {
                feed.state
                    .apply_event(FeedEvent::ProbeAnswered(now + self.idle_timeout, ticket));
                charge = Charge::Exempt;
                Ok(())
            }
            Ok(DatagramBody::Extension {
                sequence,
                chain,
                extension,
                overlap_extensions,
            }) => {
                path.record_sequence(now, sequence);
                feed.state
                    .apply_event(FeedEvent::ValueReceived(now + self.idle_timeout));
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
                path.record_sequence(now, sequence);
                feed.state
                    .apply_event(FeedEvent::ValueReceived(now + self.idle_timeout));
                // Three fragments are charged with their frame. The fourth is the gateway's choice.
                expected.fragment_count += 1;
                if let Some(frame) = path.assembler.insert_fragment(sequence, fragment) {
                    expected.fragment_count = 0;
                    return self.handle_frame(
                        now,
                        replica,
                        DATA_FRAGMENT_COUNT * bytes.len(),
                        codec::decode(&frame, frame.len()),
                    );
                }
                if expected.fragment_count <= DATA_FRAGMENT_COUNT {
                    charge = Charge::Exempt;
                }
                Ok(())
            }
            Ok(_) => Ok(()),
            Err(error) => Err(error.into()),
        };
        self.finish_input(now, replica, bytes.len(), charge, result)
    }

    pub(crate) fn poll_datagram(&mut self) -> Option<(ReplicaId, Vec<u8>)> {
        self.probes.pop_front()
    }

    pub(super) fn handle_transport_timeout(&mut self, now: MonotonicTime) {
        let has_lost_quorum = self
            .poll_quorum_timeout()
            .is_some_and(|timeout| timeout <= now);
        for feed in &mut self.feeds {
            feed.state.apply_event(FeedEvent::TimePassed(now));
            if has_lost_quorum {
                feed.state.apply_event(FeedEvent::QuorumLost);
            }
        }
        self.update_routes(now);
    }

    /// Returns when the suspended feeds are needed, if there are any.
    pub(super) fn poll_quorum_timeout(&self) -> Option<MonotonicTime> {
        let has_suspension = self.feeds.iter().any(|feed| feed.state.is_suspended());
        has_suspension.then(|| self.find_quorum_end_time(None))
    }

    /// Returns the last route request to `replica`, which is harmless to repeat.
    pub(crate) fn get_route_request(&self, replica: ReplicaId) -> FeedRequest {
        let path = &self.feeds[usize::from(replica.0)].connection.path;
        FeedRequest::SetDatagramRoute(path.requested_route)
    }

    /// Asks for the current attestation again, which would otherwise come only with the next chain.
    pub(super) fn repair_feed(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let path = &mut self.feeds[usize::from(replica.0)].connection.path;
        if path.try_start_repair(now) {
            self.update_routes(now);
            self.send_subscription(replica);
        }
    }

    fn update_routes(&mut self, now: MonotonicTime) {
        self.update_standby(now);
        self.update_epoch_sources(now);
        // At a low rate of loss, some feeds have not yet seen one.
        let lossy_feeds = self
            .feeds
            .iter()
            .filter(|feed| feed.connection.path.has_recent_loss(now));
        let is_uplink_lossy = lossy_feeds.count() > self.bundle.get_fault_count_max();
        for replica in self.bundle.iter_replica_ids() {
            let state = self.get_state(replica);
            let path = &mut self.feeds[usize::from(replica.0)].connection.path;
            if path.update_route(now, state, is_uplink_lossy) {
                self.requests
                    .push_back((replica, self.get_route_request(replica)));
            }
            // A standby feed can be silent, and its probes keep the NAT entry.
            if state.is_standby() {
                self.send_due_probe(now, replica);
            }
        }
    }

    fn send_due_probe(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let probe = self.feeds[usize::from(replica.0)]
            .connection
            .path
            .poll_probe(now);
        self.probes
            .extend(probe.map(|probe| (replica, codec::encode(&probe))));
    }

    fn extend_chain(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        chain: ChainTag,
        extension: ChainExtension,
    ) -> Result<(), FeedError> {
        let feed = &mut self.feeds[usize::from(replica.0)];
        if feed.connection.epoch.differs_from(self.bundle.epoch) {
            return Ok(());
        }
        let result = feed
            .attestations
            .apply_extension(now, Some(chain), extension);
        let is_unknown = result == Err(FeedError::UnexpectedExtension);
        let was_unknown = std::mem::replace(&mut feed.connection.path.is_chain_unknown, is_unknown);
        if !is_unknown {
            let header_hash = result?;
            feed.connection.path.finish_repair();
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
        mut charge: Charge,
        mut result: Result<(), FeedError>,
    ) -> Result<(), FeedError> {
        let is_invalid = result
            .as_ref()
            .is_err_and(|error| error.get_faulty_replica().is_none());
        if is_invalid && charge == Charge::Normal && size >= REDUNDANT_SIZE_MIN {
            charge = Charge::Redundant;
        }
        if !self.has_reference(now) {
            charge = Charge::Exempt;
        }
        tracing::trace!(%replica, size, ?charge, ?result, "feed message");
        if !self.budgets.try_charge_message(now, replica, size, charge)
            && now < self.find_quorum_end_time(Some(replica))
        {
            let duration = self.budgets.start_suspension(now, replica);
            let deadline = now + duration;
            self.replace_connection(replica, FeedEvent::BudgetExceeded { deadline });
            result = Err(FeedError::BudgetExceeded(duration));
        } else {
            self.send_due_probe(now, replica);
        }
        self.update_routes(now);
        result
    }

    /// Returns whether f + 1 replicas attest. Otherwise a budget has nothing to compare with.
    fn has_reference(&self, now: MonotonicTime) -> bool {
        let arrival_times = self.feeds.each_ref().map(|feed| {
            let log = &feed.attestations;
            Some(log.find_candidate(log.get_latest_hash()?)?.arrival_time)
        });
        select_largest(arrival_times, self.bundle.get_fault_count_max() + 1)
            .is_some_and(|time| now < time + SUBSTITUTE_LAG_MAX)
    }

    /// Returns until when the connected feeds other than `excluded` count as a fresh quorum. Feeds
    /// are suspended only while the others are one, so a budget never leaves a site without leases.
    fn find_quorum_end_time(&self, excluded: Option<ReplicaId>) -> MonotonicTime {
        let mut feeds = self
            .feeds
            .each_ref()
            .map(|feed| feed.state.is_connected().then_some(feed));
        if let Some(excluded) = excluded {
            feeds[usize::from(excluded.0)] = None;
        }
        let header_hash = self.site_sync.get_header_hash();
        let expiries = feeds.map(|feed| Some(feed?.get_expiry(header_hash)));
        let reference = select_largest(expiries, self.bundle.get_fault_count_max() + 1);
        let fresh_times = feeds.map(|feed| {
            let candidate = feed?.attestations.find_candidate(header_hash);
            let fresh = candidate
                .filter(|candidate| Some(candidate.expiry + SUBSTITUTE_LAG_MAX) >= reference);
            // A standby feed counts as fresh until it has had the time to resume.
            fresh
                .map(|candidate| candidate.arrival_time)
                .max(feed?.delays.standby_time)
        });
        select_largest(fresh_times, self.bundle.get_quorum_size())
            .map_or(MonotonicTime::ZERO, |time| time + SUBSTITUTE_LAG_MAX)
    }
}
