//! Passes what gateways send in and about their sessions to the other parts of the robot.

use alloc::vec::Vec;
use core::net::SocketAddr;

use qlease_core::MonotonicTime;
use qlease_core::session::{
    CONTACT_GRANT_COUNT_MAX, RelayItem, RelayTimestamp, SessionReply, SessionRequest,
    decode_unverified_reply,
};
use qlease_core::status::StatusReply;

use super::Robot;
use crate::peer::{RelayOptions, Route};
use crate::{DatagramError, TrafficClass, locator};

impl Robot {
    /// Sets what the next renewal asks for besides the lease.
    pub(super) fn update_renewal_options(&mut self, now: MonotonicTime) {
        if self.renewal.is_renewing() {
            return;
        }
        let is_congested = self.renewal.channel.budget.is_congested(now);
        let options = &mut self.renewal.channel.renewal_options;
        let indexes = self
            .peers
            .iter_contact_grants()
            .filter_map(|(_, index)| index);
        options.contact_grants.clear();
        options
            .contact_grants
            .extend(indexes.take(CONTACT_GRANT_COUNT_MAX));
        options.declines_hints = is_congested || !self.settings.renew_on_hint;
    }

    /// Renews at once if a peer's proof is waiting for that.
    pub(super) fn start_requested_renewal(&mut self, now: MonotonicTime) {
        if self.peers.take_renewal_request() {
            self.update_renewal_options(now);
            self.renewal.request_renewal(now, &mut self.outbox);
        }
    }

    pub(super) fn handle_status_reply(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        reply: &StatusReply,
    ) {
        let channel = &mut self.renewal.channel;
        if let StatusReply::Location {
            request_id,
            robot,
            addresses,
        } = reply
        {
            return locator::handle_location(
                channel,
                &mut self.outbox,
                *request_id,
                robot,
                addresses,
            );
        }
        self.sessions.handle_reply(now, channel, source, reply);
        self.update_relay_gateways();
    }

    /// Orders the gateways by address, so that all of a robot's peers prefer the same one and their
    /// datagrams share its batches.
    pub(super) fn update_relay_gateways(&mut self) {
        let links = (0..).zip(&self.renewal.channel.links);
        let mut open_links = Vec::from_iter(links.filter(|(_, link)| link.session.is_open()));
        open_links.sort_by_key(|(_, link)| link.address);
        self.peers
            .set_relay_gateways(open_links.into_iter().map(|(index, _)| index));
    }

    /// Sends the relay batches and the request for grants that are due.
    pub(super) fn send_peer_requests(&mut self, now: MonotonicTime) {
        while let (peers, mut context) = self.borrow_peers(now)
            && let Some(batch) = peers.pop_relay_batch(&mut context)
        {
            let link = &mut self.renewal.channel.links[usize::from(batch.gateway_index)];
            link.send_in_session(
                &mut self.outbox,
                &SessionRequest::Relay(batch.items, RelayTimestamp::new(now)),
                batch.class,
            );
        }
        let (peers, context) = self.borrow_peers(now);
        if let Some((request, request_count)) = peers.pop_grant_request(&context) {
            let links = self.renewal.channel.links.iter_mut();
            let mut open_links = Vec::from_iter(links.filter(|link| link.session.is_open()));
            if let Some(index) = request_count.checked_rem(open_links.len()) {
                open_links[index].send_in_session(
                    &mut self.outbox,
                    &request,
                    TrafficClass::NewContact,
                );
            }
        }
    }

    fn handle_relay_items(
        &mut self,
        now: MonotonicTime,
        gateway_index: usize,
        items: Vec<RelayItem>,
    ) {
        let (peers, mut context) = self.borrow_peers(now);
        for item in items {
            let options = RelayOptions {
                gateway_index: gateway_index as u8,
                batching_delay_ms: item.batching_delay_ms,
            };
            // The peer statistics count an invalid item. It does not affect the others.
            peers
                .handle_datagram(
                    &mut context,
                    &Route::Relay(item.peer, options),
                    &item.payload,
                )
                .ok();
        }
    }

    pub(super) fn handle_session_datagram(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        // Two links have one key if a faulty gateway passed the hello on to another.
        let mut links = self.renewal.channel.links.iter_mut();
        let gateway_index = links
            .position(|link| {
                link.has_address(source) && link.session.authenticate_datagram(datagram)
            })
            .ok_or(DatagramError::UnknownSession)?;
        match decode_unverified_reply(datagram)? {
            SessionReply::Confirmation => {}
            SessionReply::ContactsStored(id) => self.contact_log.handle_acknowledgement(id),
            SessionReply::Grants(grants) => {
                let (peers, mut context) = self.borrow_peers(now);
                peers.accept_gateway_grants(&mut context, grants);
            }
            SessionReply::Relay(items, echo) => {
                if let Some(round_trip) = echo.and_then(|echo| echo.compute_age(now)) {
                    self.renewal.channel.budget.record_relay_round_trip(
                        now,
                        gateway_index,
                        round_trip,
                    );
                }
                self.handle_relay_items(now, gateway_index, items)
            }
        }
        self.start_requested_renewal(now);
        self.send_peer_requests(now);
        Ok(())
    }
}
