//! Takes the frames and datagrams of each feed, and charges them to the replica's budget.

use std::time::Duration;

use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::datagram::{ChainTag, DatagramBody, FeedDatagram};
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{ChainExtension, MonotonicTime, ReplicaId, VerifyError};

use super::budget::{Charge, Overdraft};
use super::state::FeedEvent;
use super::{FeedError, Subscriber, Violation};

/// How long a feed stays on TCP after an overdraft that forged datagrams can have caused. A replica
/// that continues its flood there is suspended.
const DATAGRAM_PAUSE_DURATION: Duration = Duration::from_secs(10);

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
        self.credit_ticks(now);
        if !self.get_state(replica).is_connected() {
            return Ok(());
        }
        let (index, epoch) = (usize::from(replica.0), self.bundle.epoch);
        let connection = &mut self.feeds[index].connection;
        if size > connection.expected.get_frame_size_max() {
            return self.handle_oversized_frame(now, replica);
        }
        let is_same_epoch = connection.epoch.announced == Some(epoch);
        let charge = message.as_ref().map_or(Charge::Normal, |message| {
            connection.expected.check_message(message)
        });
        let result = message
            .map_err(FeedError::from)
            .and_then(|message| self.handle_message(now, replica, message));
        let is_invalid = match result {
            Err(FeedError::Decode(_)) => true,
            Err(FeedError::Verify(VerifyError::InvalidSignature(_))) => is_same_epoch,
            _ => false,
        };
        if is_invalid {
            self.feeds[index].connection.expected.violation = Some(Violation::InvalidFrame);
        }
        self.finish_input(now, replica, size, charge).and(result)
    }

    /// Handles a frame over [`Self::get_frame_size_max`]. A driver reports it by its length, unread.
    pub(crate) fn handle_oversized_frame(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
    ) -> Result<(), FeedError> {
        self.suspend_feed(now, replica, Violation::OversizedFrame)?;
        self.replace_connection(replica, FeedEvent::BacklogExceeded);
        Ok(())
    }

    pub(crate) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        bytes: &[u8],
    ) -> Result<(), FeedError> {
        self.bundle.get_replica_keys(replica)?;
        self.credit_ticks(now);
        let feed = &mut self.feeds[usize::from(replica.0)];
        let path = &mut feed.connection.path;
        // Anybody can send a datagram without the token, so the replica is not charged for it.
        if !feed.state.is_connected()
            || !bytes.ends_with(&path.token)
            || now < feed.datagram_resume_time
        {
            return Ok(());
        }
        let result = match FeedDatagram::decode(bytes).map(|datagram| datagram.body) {
            Ok(DatagramBody::Ticket(number, ticket)) if path.is_probe_open() => {
                if let Some(round_trip) = path.record_ticket(now, number) {
                    (self.uplink).record_round_trip(
                        replica,
                        round_trip,
                        feed.state.get_ticket().is_some(),
                    );
                }
                feed.state
                    .apply_event(FeedEvent::ProbeAnswered(now + self.idle_timeout, ticket));
                Ok(())
            }
            Ok(DatagramBody::Extension {
                sequence,
                chain,
                extension,
                overlap_extensions,
            }) => {
                if path.detect_loss(sequence) {
                    self.uplink.record_loss(now, replica);
                }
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
                if path.detect_loss(sequence) {
                    self.uplink.record_loss(now, replica);
                }
                feed.state
                    .apply_event(FeedEvent::ValueReceived(now + self.idle_timeout));
                path.record_fragment();
                let frame = path.assembler.insert_fragment(sequence, fragment);
                match frame.map(|frame| codec::decode(&frame, frame.len())) {
                    Some(Ok(message @ FeedMessage::Attestation { .. })) => {
                        self.handle_message(now, replica, message)
                    }
                    Some(Err(error)) => Err(error.into()),
                    _ => Ok(()),
                }
            }
            Ok(_) => Ok(()),
            Err(error) => Err(error.into()),
        };
        self.finish_input(now, replica, bytes.len(), Charge::Datagram)
            .and(result)
    }

    pub(crate) fn poll_datagram(&mut self) -> Option<(ReplicaId, Vec<u8>)> {
        self.probes.pop_front()
    }

    pub(super) fn handle_transport_timeout(&mut self, now: MonotonicTime) {
        for feed in &mut self.feeds {
            feed.state.apply_event(FeedEvent::TimePassed(now));
        }
        self.resume_needed_feeds(now);
        self.request_due_change(now);
        self.update_settings(now);
    }

    /// Asks for the current attestation again, which would otherwise come only with the next chain.
    pub(super) fn repair_feed(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let queue_delay = self.uplink.estimate_uplink(now).queue_delay;
        let is_short = self.uplink.estimate_path(now, replica).is_short();
        let path = &mut self.feeds[usize::from(replica.0)].connection.path;
        if path.try_start_repair(now, is_short, queue_delay) {
            self.update_settings(now);
            let (site, credit) = (self.site, self.get_signature_credit());
            self.feeds[usize::from(replica.0)].budget.add_credit(credit);
            (self.requests).push_back((replica, FeedRequest::Subscribe { site }));
        }
    }

    pub(super) fn send_due_probe(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let feed = &mut self.feeds[usize::from(replica.0)];
        if now < feed.datagram_resume_time {
            return;
        }
        let probe = feed.connection.path.poll_probe(now);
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
        let was_unknown = feed
            .connection
            .path
            .unknown_value
            .replace((chain, extension))
            .is_some();
        let result = feed
            .attestations
            .apply_extension(now, Some(chain), extension);
        if result != Err(FeedError::UnexpectedExtension) {
            feed.connection.path.unknown_value = None;
            let header_hash = result?;
            feed.connection.path.finish_repair();
            if let Some(candidate) = feed.attestations.find_candidate(header_hash) {
                self.uplink
                    .record_value(now, replica, candidate.expiry, true);
            }
            return self.handle_attested_header(now, header_hash);
        }
        let epoch = &feed.connection.epoch;
        let is_held = epoch.differs_from(self.bundle.epoch)
            && matches!(&epoch.unverified_attestation, Some(FeedMessage::Attestation { attestation, .. })
                if ChainTag::from_attestation(attestation) == Some(chain));
        // One value can overtake its attestation. After two, the attestation is probably lost.
        if was_unknown && !is_held {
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
    ) -> Result<(), FeedError> {
        let feed = &mut self.feeds[usize::from(replica.0)];
        let violation = feed.connection.expected.violation.take();
        // Without chains, no attestation states the interval, so the rate of a correct replica is unknown.
        let overdraft = feed
            .budget
            .charge_message(size, charge)
            .filter(|_| self.has_long_chains());
        if overdraft == Some(Overdraft::Unauthenticated) {
            tracing::warn!(%replica, "datagrams exceed the feed's budget; using TCP for {DATAGRAM_PAUSE_DURATION:?}");
            let feed = &mut self.feeds[usize::from(replica.0)];
            feed.datagram_resume_time = now + DATAGRAM_PAUSE_DURATION;
            feed.state.apply_event(FeedEvent::DatagramsOverdrawn);
        }
        let is_overdrawn = overdraft == Some(Overdraft::Authenticated);
        let result = match violation.or(is_overdrawn.then_some(Violation::ExcessVolume)) {
            Some(violation) => self.suspend_feed(now, replica, violation),
            None => Ok(()),
        };
        if result.is_ok() && overdraft == Some(Overdraft::Backlog) {
            self.discard_backlog(now, replica);
        } else if result.is_ok() {
            self.send_due_probe(now, replica);
        }
        self.request_due_change(now);
        self.update_settings(now);
        result
    }
}
