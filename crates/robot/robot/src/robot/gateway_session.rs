//! Connects the gateway sessions to the other parts of the robot: batches go out, and deliveries come in.

use alloc::vec::Vec;
use core::net::SocketAddr;

use qlease_core::session::{
    BATCH_ITEMS_SIZE_MAX, Batch, BatchContent, BatchItem, Delivery, DeliveryItem, ProofKind,
    RelayTimestamp, SessionReply, SessionRequest, decode_unverified_reply,
};
use qlease_core::{ClockReading, MonotonicTime};

use super::Robot;
use crate::traffic::GatewayIndexes;
use crate::transfer::Channel;
use crate::{DatagramError, TrafficClass};

impl Robot {
    /// Tells traffic control which gateways forward the robot's items. One that has not confirmed its
    /// session is used only if no other has, as in a roaming gap.
    pub(super) fn update_open_gateways(&mut self) {
        let Channel { links, traffic, .. } = &mut self.renewal.channel;
        let has_confirmed = links.iter().any(|link| link.session.is_confirmed());
        let mut gateways = GatewayIndexes::from_iter((0..links.len()).filter(|&index| {
            let session = &links[index].session;
            session.is_open()
                && session.is_confirmed() == has_confirmed
                && !self.peers.has_own_notice(index)
        }));
        gateways.sort_unstable_by_key(|&index| links[index].address);
        let has_no_gateway = gateways.is_empty();
        if traffic.set_open_gateways(gateways) {
            if has_no_gateway {
                self.peers.expire_requests();
            }
            self.peers.restart_timers();
        }
    }

    pub(super) fn send_batches(&mut self, now: MonotonicTime) {
        while self.peers.poll_timeout() <= now
            && let (peers, mut context) = self.borrow_peers(now)
            && let Some(mut outbound) = peers.pop_batch(&mut context)
        {
            let mut chain_signers = self.renewal.request_chain_values(now);
            let mut report = self
                .reporter
                .take_early_report(now, &self.view, &mut self.renewal);
            let channel = &mut self.renewal.channel;
            let spacing = channel.traffic.compute_batch_spacing(outbound.gateway);
            let has_kind = |kind| outbound.items.iter().any(|item| get_kind(item) == kind);
            if has_kind(ProofKind::Retransmission) {
                self.sessions.retransmitted_at = now;
            }
            if has_kind(ProofKind::Request) || has_kind(ProofKind::Retransmission) {
                let timeout = channel.traffic.compute_request_timeout(outbound.gateway, 0);
                channel.links[outbound.gateway]
                    .session
                    .expect_answer(now + timeout);
            }
            while !outbound.items.is_empty() {
                let items = take_datagram_items(&mut outbound.items);
                let class = classify_items(&items);
                let batch = Batch {
                    timestamp: RelayTimestamp::new(now),
                    spacing_ms: spacing.as_millis() as u16,
                    site_version: self.view.get_version().unwrap_or_default(),
                    notice_version: outbound.notice_version,
                    chain_signers: core::mem::take(&mut chain_signers),
                    report: report.take(),
                    stamp: outbound.stamp,
                    items,
                };
                let link = &mut channel.links[outbound.gateway];
                link.send_in_session(&mut self.outbox, &SessionRequest::Batch(batch), class);
            }
        }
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
        self.sessions.check_silence(&mut self.renewal.channel);
        self.update_open_gateways();
        match decode_unverified_reply(datagram)? {
            SessionReply::Confirmation => {}
            SessionReply::ContactsStored(acknowledgement) => {
                let address = self.renewal.channel.links[gateway].address;
                self.contact_log
                    .handle_acknowledgement(address, acknowledgement);
            }
            SessionReply::Delivery(delivery) => self.handle_delivery(now, gateway, delivery),
        }
        Ok(())
    }

    fn handle_delivery(&mut self, clocks: ClockReading, gateway: usize, delivery: Delivery) {
        let now = clocks.monotonic;
        let traffic = &mut self.renewal.channel.traffic;
        if let Some(round_trip) = delivery.echo.and_then(|echo| echo.compute_age(now)) {
            traffic.record_round_trip(gateway, round_trip);
        }
        for item in delivery.items {
            let DeliveryItem::ChainValues {
                site_version,
                links,
            } = item
            else {
                let (peers, mut context) = self.borrow_peers(now);
                peers.handle_item(&mut context, gateway, item);
                continue;
            };
            if Some(site_version) == self.view.get_version()
                && let Some(change) =
                    self.renewal
                        .extend_lease(clocks, &mut self.outbox, gateway, links)
            {
                self.apply_lease_change(now, change);
            }
        }
        let (peers, context) = self.borrow_peers(now);
        peers.reschedule_requests(&context);
        let near_count = self.peers.iter_near_robots().count();
        self.renewal.handle_delivery(now, gateway, near_count);
        if core::mem::take(&mut self.peers.needs_renewal) {
            self.renewal.request_renewal(now);
        }
        self.update_open_gateways();
        self.send_batches(now);
    }
}

/// Removes as many items from the front of `items` as fit one datagram.
fn take_datagram_items(items: &mut Vec<BatchItem>) -> Vec<BatchItem> {
    let mut size = 0;
    let item_count = items.iter().position(|item| {
        size += item.get_size();
        size > BATCH_ITEMS_SIZE_MAX
    });
    let remainder = items.split_off(item_count.unwrap_or(items.len()).max(1));
    core::mem::replace(items, remainder)
}

/// A step of a key exchange counts as a request.
fn get_kind(item: &BatchItem) -> ProofKind {
    match item.content {
        BatchContent::Proof(proof) => proof.kind,
        _ => ProofKind::Request,
    }
}

fn classify_items(items: &[BatchItem]) -> TrafficClass {
    if items
        .iter()
        .all(|item| get_kind(item) == ProofKind::Refresh)
    {
        TrafficClass::ExpiringProof
    } else {
        TrafficClass::NewContact
    }
}
