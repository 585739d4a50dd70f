//! Passes what gateways send in and about their sessions to the other parts of the robot.

use qlease_core::MonotonicTime;
use qlease_core::session::{SessionReply, decode_unverified_reply};
use qlease_core::status::StatusReply;

use super::Robot;
use crate::{DatagramError, locator};

impl Robot {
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
