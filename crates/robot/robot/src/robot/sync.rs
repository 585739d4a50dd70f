//! Assembles syncs from the lease request, the status report and the key proofs, and distributes the
//! items of deliveries. [`qlease_core::session::sync`] describes the exchange.

use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{GatewayMessage, Query, Request, Selection};
use qlease_core::session::{
    CONTACT_GRANT_COUNT_MAX, Delivery, DeliveryItem, ForwardingTag, LeaseRequest,
    POSE_PERIOD_DEFAULT, ProofSet, REQUEST_BODY_SIZE_MAX, RadioAdvice, RelayTimestamp,
    SYNC_PERIOD_MAX, SessionReply, SessionRequest, Shedding, Sync, SyncKind, TaggedProofSet,
    decode_unverified_reply,
};
use qlease_core::site_policy::POSE_PERIOD_RANGE_MS;
use qlease_core::{ClockReading, GrantIndex, MonotonicTime};

use super::Robot;
use crate::error::{DatagramError, ObjectError};
use crate::event::TrafficClass;
use crate::peer::{OutboundProofs, ProofScope};
use crate::traffic::GatewayIndexes;

/// Covers the rounding of timestamps.
const ECHO_TOLERANCE: Duration = Duration::from_millis(1);

/// No difference of the clocks' rates puts an echo this far in the future.
const ECHO_LEAD_MAX: Duration = Duration::from_millis(100);

/// What the robot remembers between syncs.
#[derive(Debug, Default)]
pub(super) struct SyncState {
    /// The time of the latest scheduled sync that has been sent.
    sent_sync_at: Option<MonotonicTime>,
    first_retry_at: Option<MonotonicTime>,
    /// The gateways to which that sync has been sent.
    asked_gateways: GatewayIndexes,
    /// The gateway that the robot last asked for its inbox, and its primary at that time.
    inbox_gateways: Option<[usize; 2]>,
    /// The earliest time at which another change of the primary causes a sync.
    next_failover_time: MonotonicTime,
    /// The [`ProofSet::sequence`] of the latest set.
    sequence: Option<u32>,
    /// Constant during a download, because the object's bytes depend on them.
    contact_grants: Vec<GrantIndex>,
}

impl Robot {
    /// Lets the renewal client do its work, and sends all syncs that are due.
    pub(super) fn send_due_syncs(&mut self, now: MonotonicTime) {
        if self.peers.dispute_timeout <= now
            && let (peers, mut context) = self.borrow_peers(now)
            && peers.review_disputes(&mut context)
            && context.traffic.get_shedding() < Shedding::ExtraSyncs
        {
            self.renewal.request_urgent_renewal(now);
        }
        if self.renewal.poll_timeout() <= now {
            self.peers.discard_expired(now);
            self.renewal.pose_period = self.get_pose_period(now);
            self.renewal.handle_timeout(now, &mut self.outbox);
        }
        for (gateway, request) in core::mem::take(&mut self.renewal.lease_requests) {
            let kind = self.select_kind(now, gateway);
            let lease = self.convert_request(request);
            self.send_sync(now, gateway, kind, lease);
        }
        // Without quorum time the robot asks for no lease, but operators still need its status.
        if !self.renewal.clock.has_bound() && self.renewal.pending_sync_at.take().is_some() {
            self.send_status_sync(now);
        }
        if self.renewal.channel.poll_session_timeout() <= now {
            self.maintain_sessions(now);
            self.update_open_gateways();
        }
        // The previous gateway may have withheld proofs, or may have failed to forward the robot's.
        let primary = self.renewal.channel.traffic.get_primary();
        if self
            .sync
            .inbox_gateways
            .is_some_and(|previous| !previous.contains(&primary))
            && self.renewal.pending_sync_at.is_none()
            && self.renewal.channel.traffic.get_shedding() < Shedding::ExtraSyncs
            && now >= self.sync.next_failover_time
        {
            self.sync.next_failover_time = now + SYNC_PERIOD_MAX;
            self.send_sync(now, primary, SyncKind::Retry { delay_ms: 0 }, None);
        }
        while self.peers.poll_timeout() <= now
            && let (peers, mut context) = self.borrow_peers(now)
            && let Some((gateway, proofs)) = peers.pop_urgent_proofs(&mut context)
        {
            let sync = self.create_sync(now, gateway, SyncKind::Extra);
            self.send_with_proofs(gateway, sync, proofs);
        }
    }

    /// Sends all proofs in a new session with the primary, which has rejected the last sync and lost the inboxes.
    pub(super) fn repeat_lost_sync(&mut self, now: MonotonicTime, gateway: usize) {
        let traffic = &self.renewal.channel.traffic;
        if self.sync.inbox_gateways.is_some()
            && gateway == traffic.get_primary()
            && traffic.get_shedding() < Shedding::ExtraSyncs
        {
            self.send_sync(now, gateway, SyncKind::Retry { delay_ms: 0 }, None);
        }
    }

    /// Sends a sync that only keeps or confirms the session.
    pub(super) fn send_empty_sync(&mut self, now: MonotonicTime, gateway: usize, kind: SyncKind) {
        let request = SessionRequest::Sync(Sync {
            items: Vec::from_iter(self.create_start_item(gateway)),
            ..self.create_sync(now, gateway, kind)
        });
        self.renewal.channel.links[gateway].send_in_session(
            &mut self.outbox,
            &request,
            TrafficClass::Control,
        );
    }

    pub(super) fn handle_session_datagram(
        &mut self,
        now: ClockReading,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        // Two links have one key if a faulty gateway passed the hello on to another.
        let mut links = self.renewal.channel.links.iter_mut();
        let gateway = links
            .position(|link| {
                link.has_address(source) && link.session.authenticate_datagram(datagram)
            })
            .ok_or(DatagramError::UnknownSession)?;
        let reply = decode_unverified_reply(datagram);
        let ends_outage = self.renewal.channel.traffic.is_in_outage();
        if let Ok(SessionReply::Delivery(delivery)) = &reply {
            self.record_round_trip(now.monotonic, gateway, delivery);
        }
        // A push can pass a full queue that drops every request.
        if !matches!(&reply, Ok(SessionReply::Delivery(delivery)) if is_push_from_peers(delivery)) {
            self.record_gateway_reply(now.monotonic);
        }
        self.update_open_gateways();
        match reply? {
            SessionReply::ContactsStored {
                acknowledgement,
                directory_version,
            } => {
                let link = &mut self.renewal.channel.links[gateway];
                link.directory_claim = Some((now.monotonic, directory_version));
                let address = link.address;
                self.contact_log
                    .handle_acknowledgement(address, acknowledgement);
            }
            SessionReply::Delivery(delivery) => {
                self.handle_delivery(now, gateway, delivery, ends_outage)?
            }
        }
        Ok(())
    }

    /// Handles a part of an object, or the summary or refusal of a delivery.
    pub(super) fn handle_object_reply(
        &mut self,
        now: ClockReading,
        message: GatewayMessage,
    ) -> Result<(), ObjectError> {
        if let Some(change) = self.renewal.handle_reply(now, &mut self.outbox, message)? {
            self.apply_lease_change(now.monotonic, change);
        }
        Ok(())
    }

    /// Takes the sample of `delivery`, if it has an echo.
    fn record_round_trip(&mut self, now: MonotonicTime, gateway: usize, delivery: &Delivery) {
        let earliest_false_echo = RelayTimestamp::new(now + ECHO_LEAD_MAX);
        if (delivery.echo).is_some_and(|echo| earliest_false_echo.compute_age_at(echo).is_some()) {
            return self.renewal.channel.traffic.record_fault(gateway);
        }
        let Some(round_trip) = delivery.echo.and_then(|echo| echo.compute_age(now)) else {
            return;
        };
        let is_push = |item: &_| matches!(item, DeliveryItem::ChainValues { .. });
        let ends_stall = delivery.items.iter().any(is_push) && self.renewal.is_stalled(now);
        let traffic = &mut self.renewal.channel.traffic;
        traffic.record_round_trip(gateway, round_trip);
        if ends_stall || traffic.is_unreachable(now) {
            traffic.record_backlog(now, gateway);
        }
    }

    fn handle_delivery(
        &mut self,
        clocks: ClockReading,
        gateway: usize,
        delivery: Delivery,
        ends_outage: bool,
    ) -> Result<(), ObjectError> {
        let now = clocks.monotonic;
        let round_trip = delivery.echo.and_then(|echo| echo.compute_age(now));
        let (mut schedule, mut lease_reply) = (None, None);
        for item in delivery.items {
            match item {
                DeliveryItem::Summary(summary) => {
                    lease_reply = Some(GatewayMessage::Summary(summary))
                }
                DeliveryItem::Refusal(refusal) => {
                    lease_reply = Some(GatewayMessage::Refusal(refusal))
                }
                DeliveryItem::Schedule(advice) => schedule = Some(advice),
                DeliveryItem::QueueDelay(delay) => {
                    (self.renewal.channel.traffic).raise_queue_delay(now, gateway, delay)
                }
                DeliveryItem::DownloadSpread(spread) => {
                    self.renewal.limit_download_spread(spread.to_duration())
                }
                DeliveryItem::Removed { peer, .. }
                    if peer == self.robot_id && self.has_only_unpinned_keys() => {}
                DeliveryItem::ChainValues {
                    site_version,
                    links,
                } => {
                    if Some(site_version) == self.view.get_version()
                        && let Some(change) =
                            self.renewal
                                .extend_lease(clocks, &mut self.outbox, gateway, links)
                    {
                        self.apply_lease_change(now, change);
                    }
                }
                item => {
                    let is_table = matches!(item, DeliveryItem::Table(_));
                    let (peers, mut context) = self.borrow_peers(now);
                    peers.handle_item(&mut context, gateway, item);
                    if is_table {
                        self.continue_start_download(now, gateway);
                    }
                }
            }
        }
        let (peers, context) = self.borrow_peers(now);
        peers.reschedule_requests(&context);
        let primary = self.renewal.channel.traffic.get_primary();
        if core::mem::take(&mut self.peers.needs_notice_poll) && gateway != primary {
            self.send_empty_sync(now, primary, SyncKind::Poll);
        }
        if core::mem::take(&mut self.peers.needs_renewal) {
            self.renewal.request_renewal(now);
        }
        let Some(message) = lease_reply else {
            if let Some(schedule) = schedule {
                let previous = self.renewal.channel.traffic.get_shedding();
                self.follow_advice(now, gateway, schedule.radio);
                if ends_outage || previous >= Shedding::Proofs {
                    self.renewal.resume_syncs(now);
                }
            }
            return Ok(());
        };
        let (schedule, mut has_false_echo) = (schedule.unwrap_or_default(), false);
        if let Some(sent_at) = self.renewal.acknowledge_sync(gateway, &message) {
            self.reporter.handle_acknowledgement(now);
            let traffic = &mut self.renewal.channel.traffic;
            // An echo from before that sync is false, and would make the robot wait for its peers.
            let elapsed = now.saturating_duration_since(sent_at);
            has_false_echo = round_trip > Some(elapsed + ECHO_TOLERANCE);
            if has_false_echo {
                traffic.record_fault(gateway);
            }
            if gateway == traffic.get_primary() {
                traffic.record_outages(Duration::from_millis(schedule.outage_ms.into()));
                self.renewal.shift_syncs(now, schedule.shift_ms);
            }
        }
        // The false round trip would support any advice.
        if !has_false_echo {
            self.follow_advice(now, gateway, schedule.radio);
        }
        self.handle_object_reply(clocks, message)
    }

    fn follow_advice(&mut self, now: MonotonicTime, gateway: usize, advice: RadioAdvice) {
        let traffic = &mut self.renewal.channel.traffic;
        let previous = traffic.get_shedding();
        traffic.record_advice(now, gateway, advice);
        if traffic.get_shedding() < previous {
            self.peers.restart_timers();
            self.renewal.update_timeout();
        }
    }

    fn get_pose_period(&self, now: MonotonicTime) -> Option<Duration> {
        self.peers.pose_clock.has_pose(now).then(|| {
            let period_ms = self
                .renewal
                .get_site_policy()
                .and_then(|policy| policy.pose_period_ms);
            period_ms
                .filter(|period_ms| POSE_PERIOD_RANGE_MS.contains(period_ms))
                .map_or(POSE_PERIOD_DEFAULT, |period_ms| {
                    Duration::from_millis(period_ms.into())
                })
        })
    }

    fn convert_request(&mut self, request: Request) -> Option<LeaseRequest> {
        let Query::Lease(query) = request.query else {
            return None;
        };
        if request.selection == Selection::All && !self.renewal.has_fragments() {
            let indexes = self
                .peers
                .iter_contact_grants()
                .take(CONTACT_GRANT_COUNT_MAX);
            self.sync.contact_grants = indexes.collect();
        }
        Some(LeaseRequest {
            request_id: request.request_id,
            epoch: request.epoch,
            expiry: query.expiry,
            attestations: query.attestations,
            selection: request.selection,
            fragment_size: request.fragment_size,
            contact_grants: match request.selection {
                Selection::Nothing => Vec::new(),
                Selection::All | Selection::Missing { .. } => self.sync.contact_grants.clone(),
            },
        })
    }

    /// Selects the kind of the sync for a lease request.
    fn select_kind(&mut self, now: MonotonicTime, gateway: usize) -> SyncKind {
        match self.renewal.pending_sync_at {
            None => SyncKind::Poll,
            Some(time) if self.sync.sent_sync_at.replace(time) == Some(time) => {
                let first_retry_at = *self.sync.first_retry_at.get_or_insert(now);
                // The silence of other gateways is no loss on the radio.
                let is_repeated = self.sync.asked_gateways.contains(&gateway);
                self.sync
                    .asked_gateways
                    .extend((!is_repeated).then_some(gateway));
                let delay = now.saturating_duration_since(first_retry_at) * is_repeated.into();
                let delay_ms = delay.as_millis();
                SyncKind::Retry {
                    delay_ms: delay_ms.try_into().unwrap_or(u16::MAX),
                }
            }
            Some(_) => {
                self.sync.first_retry_at = None;
                self.sync.asked_gateways = [gateway].as_slice().into();
                SyncKind::Scheduled
            }
        }
    }

    fn send_sync(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        kind: SyncKind,
        lease: Option<LeaseRequest>,
    ) {
        let scope = match kind {
            SyncKind::Scheduled | SyncKind::Retry { .. } => ProofScope::All,
            SyncKind::Extra | SyncKind::Poll => ProofScope::Urgent,
        };
        // Without a certificate the robot could verify no grant of its inbox.
        let kind = self.view.get_version().map_or(SyncKind::Poll, |_| kind);
        let mut sync = self.create_sync(now, gateway, kind);
        sync.lease = lease;
        if scope == ProofScope::All {
            self.sync.inbox_gateways = Some([gateway, self.renewal.channel.traffic.get_primary()]);
            let reason = self.renewal.get_failure_reason();
            sync.report = self.reporter.create_report(now, &self.view, reason);
        }
        let (peers, mut context) = self.borrow_peers(now);
        let mut proofs = peers.collect_proofs(&mut context, gateway, scope);
        if scope == ProofScope::All {
            proofs.items.extend(self.reporter.take_unmatched_items());
            proofs
                .items
                .extend(sync.report.map(|_| self.reporter.create_time_item(now)));
        }
        self.send_with_proofs(gateway, sync, proofs);
        if kind == SyncKind::Scheduled {
            // A gateway that forwards nothing would hide the robot from those of the others.
            for other in self.renewal.channel.traffic.list_copy_gateways(gateway) {
                let sync = self.create_sync(now, other, SyncKind::Extra);
                let (peers, mut context) = self.borrow_peers(now);
                let proofs = peers.collect_proofs(&mut context, other, scope);
                self.send_with_proofs(other, sync, proofs);
            }
        }
    }

    fn send_status_sync(&mut self, now: MonotonicTime) {
        let reason = self.renewal.get_failure_reason();
        let report = self.reporter.create_report(now, &self.view, reason);
        let traffic = &self.renewal.channel.traffic;
        if report.is_some() && !traffic.is_silent(now) {
            let gateway = traffic.get_primary();
            let sync = Sync {
                report,
                ..self.create_sync(now, gateway, SyncKind::Extra)
            };
            self.send_with_proofs(gateway, sync, OutboundProofs::default());
        }
    }

    fn create_sync(&mut self, now: MonotonicTime, gateway: usize, kind: SyncKind) -> Sync {
        let spacing = self.renewal.channel.traffic.compute_sync_spacing(gateway);
        Sync {
            kind,
            timestamp: RelayTimestamp::new(now),
            spacing_ms: spacing.as_millis() as u16,
            radio: self.renewal.channel.traffic.take_report(gateway),
            site_version: self.view.get_version().unwrap_or_default(),
            notice_version: self.peers.get_notice_version(gateway),
            table_version: self.peers.get_table_version().unwrap_or_default(),
            ..Sync::default()
        }
    }

    /// Sends `sync` with `outbound`. What does not fit its datagram leaves before it, in extra syncs.
    fn send_with_proofs(&mut self, gateway: usize, sync: Sync, outbound: OutboundProofs) {
        let class = match sync.lease {
            Some(_) => TrafficClass::Renewal,
            None => TrafficClass::NewContact,
        };
        let OutboundProofs { mut items, mut set } = outbound;
        let mut proofs = set
            .as_mut()
            .map(|set| core::mem::take(&mut set.proofs))
            .unwrap_or_default();
        let tags_size = 1 + self.renewal.channel.links.len() * size_of::<ForwardingTag>();
        let set_size = set.as_ref().map_or(0, |set| tags_size + compute_size(set));
        let compute_space =
            |sync: &Sync| REQUEST_BODY_SIZE_MAX.saturating_sub(1 + compute_size(sync) + set_size);
        loop {
            let mut space = compute_space(&sync);
            if count_fitting(&items, &mut space) == items.len()
                && count_fitting(&proofs, &mut space) == proofs.len()
            {
                return self.transmit_sync(
                    gateway,
                    Sync { items, ..sync },
                    set.map(|set| ProofSet { proofs, ..set }),
                    class,
                );
            }
            let mut part = Sync {
                kind: SyncKind::Extra,
                lease: None,
                report: None,
                ..sync.clone()
            };
            let mut space = compute_space(&part);
            part.items = items.drain(..count_fitting(&items, &mut space)).collect();
            // A proof under a new pair key must not overtake that key's ciphertext.
            let proof_count = count_fitting(&proofs, &mut space) * usize::from(items.is_empty());
            let part_set = set.clone().filter(|_| proof_count > 0).map(|set| ProofSet {
                proofs: proofs.drain(..proof_count).collect(),
                ..set
            });
            self.transmit_sync(gateway, part, part_set, class.max(TrafficClass::NewContact));
        }
    }

    fn transmit_sync(
        &mut self,
        gateway: usize,
        mut sync: Sync,
        set: Option<ProofSet>,
        class: TrafficClass,
    ) {
        let channel = &mut self.renewal.channel;
        sync.proofs = set.map(|mut set| {
            let next = self.sync.sequence.map(|last| last.wrapping_add(1));
            if let Some(next) =
                next.filter(|next| next.wrapping_sub(set.sequence).cast_signed() > 0)
            {
                set.sequence = next;
            }
            self.sync.sequence = Some(set.sequence);
            set.is_primary = gateway == channel.traffic.get_primary();
            let encoded_set =
                borsh::to_vec(&set).expect("a set that fits a datagram has an encoding");
            let others = channel
                .links
                .iter()
                .enumerate()
                .filter(|(index, _)| *index != gateway);
            let keys = others.filter_map(|(_, link)| link.session.get_key());
            let tags = keys
                .map(|key| key.compute_forwarding_tag(&encoded_set))
                .collect();
            TaggedProofSet { tags, set }
        });
        if let Some(link) = channel.links.get_mut(gateway) {
            link.send_in_session(&mut self.outbox, &SessionRequest::Sync(sync), class);
        }
    }
}

fn is_push_from_peers(delivery: &Delivery) -> bool {
    let mut items = delivery.items.iter();
    items
        .rfind(|item| !matches!(item, DeliveryItem::QueueDelay(_)))
        .is_some_and(|item| {
            matches!(
                item,
                DeliveryItem::Proof(_) | DeliveryItem::Grant(_) | DeliveryItem::Exchange { .. }
            )
        })
}

fn compute_size(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("a part of a sync has an encoding")
}

/// Counts the leading `elements` that fit `space` and a list, and subtracts their size from `space`.
fn count_fitting(elements: &[impl borsh::BorshSerialize], space: &mut usize) -> usize {
    let fits_space = |element: &_| {
        let remainder = space.checked_sub(compute_size(element));
        remainder.inspect(|&remainder| *space = remainder).is_some()
    };
    elements
        .iter()
        .take(u8::MAX.into())
        .map(fits_space)
        .take_while(|&fits| fits)
        .count()
}
