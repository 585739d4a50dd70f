//! Connects the gateway sessions to the other parts of the robot: batches go out, and deliveries come in.

use alloc::vec::Vec;
use core::net::SocketAddr;

use qlease_core::session::{
    BATCH_ITEMS_SIZE_MAX, Batch, BatchContent, BatchItem, Delivery, DeliveryItem, ProofKind,
    RelayTimestamp, SessionReply, SessionRequest, decode_unverified_reply,
};
use qlease_core::{ClockReading, MonotonicTime};

use super::Robot;
use crate::{DatagramError, TrafficClass};

impl Robot {
    /// Tells traffic control which gateways have a session.
    pub(super) fn update_open_gateways(&mut self) {
        let channel = &mut self.renewal.channel;
        let links = &channel.links;
        let mut gateways = Vec::from_iter(0..links.len());
        gateways.retain(|&index| links[index].session.is_open());
        gateways.sort_by_key(|&index| links[index].address);
        channel.traffic.set_open_gateways(gateways);
        self.peers.restart_timers();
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
        match decode_unverified_reply(datagram)? {
            SessionReply::Confirmation => {}
            SessionReply::ContactsStored(id) => self.contact_log.handle_acknowledgement(id),
            SessionReply::Delivery(delivery) => self.handle_delivery(now, gateway, delivery),
        }
        Ok(())
    }

    fn handle_delivery(&mut self, clocks: ClockReading, gateway: usize, delivery: Delivery) {
        let now = clocks.monotonic;
        let traffic = &mut self.renewal.channel.traffic;
        traffic.record_delivery(now, gateway);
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
        self.renewal.handle_delivery(now, gateway);
        if core::mem::take(&mut self.peers.needs_renewal) {
            self.renewal.request_renewal(now);
        }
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

fn classify_items(items: &[BatchItem]) -> TrafficClass {
    let is_refresh = |item: &BatchItem| matches!(item.content, BatchContent::Proof(proof) if proof.kind == ProofKind::Refresh);
    if items.iter().all(is_refresh) {
        TrafficClass::ExpiringProof
    } else {
        TrafficClass::NewContact
    }
}
