//! Passes what gateways send in and about their sessions to the other parts of the robot.

use qlease_core::MonotonicTime;
use qlease_core::session::{CONTACT_GRANT_COUNT_MAX, SessionReply, decode_unverified_reply};
use qlease_core::status::StatusReply;

use super::Robot;
use crate::{DatagramError, locator};

impl Robot {
    /// Sets what the next renewal asks for besides the lease.
    pub(super) fn update_renewal_options(&mut self, _now: MonotonicTime) {
        if self.renewal.is_renewing() {
            return;
        }
        let options = &mut self.renewal.channel.renewal_options;
        let indexes = self
            .peers
            .iter_contact_grants()
            .filter_map(|(_, index)| index);
        options.contact_grants.clear();
        options
            .contact_grants
            .extend(indexes.take(CONTACT_GRANT_COUNT_MAX));
        options.declines_hints = !self.settings.renew_on_hint;
    }

    /// Renews at once if a peer's proof is waiting for that.
    pub(super) fn start_requested_renewal(&mut self, now: MonotonicTime) {
        if self.peers.take_renewal_request() {
            self.update_renewal_options(now);
            self.renewal.request_renewal(now, &mut self.outbox);
        }
    }

    pub(super) fn handle_status_reply(&mut self, now: MonotonicTime, reply: &StatusReply) {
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
        self.sessions.handle_reply(now, channel, reply);
    }

    pub(super) fn handle_session_datagram(
        &mut self,
        _now: MonotonicTime,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        let mut links = self.renewal.channel.links.iter_mut();
        let _gateway_index = links
            .position(|link| link.session.authenticate_datagram(datagram))
            .ok_or(DatagramError::UnknownSession)?;
        match decode_unverified_reply(datagram)? {
            SessionReply::Confirmation | SessionReply::Grants(_) | SessionReply::Relay(_) => Ok(()),
        }
    }
}
