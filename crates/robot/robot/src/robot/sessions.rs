//! Opens and keeps a session with every gateway, so that each can authenticate the robot's forwarded
//! syncs and push to it.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::net::SocketAddr;

use qlease_core::MonotonicTime;
use qlease_core::radio::CookieReply;
use qlease_core::session::{HandshakeReply, Hello, SessionKey};

use super::Robot;
use crate::channel::{Channel, GatewayPin};
use crate::event::TrafficClass;
use crate::link::{GatewayLink, SessionStep};
use crate::policy::{
    HELLO_SPREAD, IDLE_SESSION_INTERVAL, REOPENING_DURATION, SHARED_RESTART_DURATION,
};
use crate::traffic::GatewayIndexes;

impl Robot {
    /// Returns the pins to persist, by which the robot recognizes its gateways.
    pub fn export_gateway_pins(&self) -> Vec<GatewayPin> {
        self.renewal.channel.export_pins()
    }

    /// Restores the persisted pins of this robot key, before the first datagram. Another host then cannot take a
    /// gateway's session by answering the first hello. An outdated pin is replaced after 10 minutes.
    pub fn import_gateway_pins(&mut self, pins: Vec<GatewayPin>) {
        self.renewal.channel.import_pins(pins);
    }

    /// Sends the hellos and empty syncs that are due.
    pub(super) fn maintain_sessions(&mut self, now: MonotonicTime) {
        self.renewal.channel.traffic.finish_return(now);
        for gateway in 0..self.renewal.channel.links.len() {
            while self.renewal.channel.links[gateway].session.due_time <= now {
                let Channel { links, traffic, .. } = &mut self.renewal.channel;
                let link = &mut links[gateway];
                // The scheduled syncs show when a gateway is back, and whether it has the session.
                if traffic.is_silent(now) && link.session.is_open() {
                    link.session.due_time = now + IDLE_SESSION_INTERVAL / 4;
                    continue;
                }
                let check_timeout = traffic.compute_session_check_timeout(gateway);
                match link.session.handle_timeout(now, check_timeout) {
                    None => {}
                    Some(SessionStep::Hello) => self.send_hello(gateway),
                    Some(SessionStep::Sync(kind)) => self.send_empty_sync(now, gateway, kind),
                }
            }
        }
    }

    fn send_hello(&mut self, gateway: usize) {
        let link = &self.renewal.channel.links[gateway];
        let hello = Hello {
            request_id: link.hello_request_id,
            robot: self.robot_id.clone(),
            public_key: Box::new(self.key.derive_public_key()),
        };
        self.outbox
            .push_transmit(link.address, hello.encode(), TrafficClass::Control);
    }

    /// Handles a welcome, or the notice that a gateway lacks the session.
    pub(super) fn handle_handshake_reply(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        reply: &HandshakeReply,
    ) {
        let Some(gateway) = self
            .renewal
            .channel
            .find_link(source, reply.get_request_id())
        else {
            return;
        };
        self.record_gateway_reply(now);
        let GatewayLink {
            session, cookie, ..
        } = &mut self.renewal.channel.links[gateway];
        match reply {
            HandshakeReply::Welcome {
                welcome,
                ciphertext,
                tag,
            } => {
                *cookie = welcome.cookie;
                let has_restarted = session.has_had_key();
                let had_unpinned_key = session.has_unpinned_key();
                let is_opened = session.handle_welcome(now, welcome, tag, || {
                    SessionKey::new(&self.key.decapsulate_secret(ciphertext))
                });
                if had_unpinned_key && !session.has_unpinned_key() {
                    self.peers.reset_notice_source(gateway);
                }
                // A restarted gateway lacks the proofs and poses of robots that have yet to open a session with it.
                let traffic = &mut self.renewal.channel.traffic;
                if is_opened && has_restarted {
                    traffic.record_reopening(now, gateway);
                }
                if has_restarted || self.peers.pose_clock.has_pose(now) {
                    traffic.defer_return(gateway, now + REOPENING_DURATION);
                }
                if is_opened {
                    self.repeat_lost_sync(now, gateway);
                }
            }
            HandshakeReply::UnknownSession { .. } => {
                self.begin_session_close(now, gateway);
                self.send_early_hello(now, gateway);
            }
        }
    }

    pub(super) fn handle_cookie(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        reply: &CookieReply,
    ) {
        let Some(gateway) = self.renewal.channel.find_link(source, reply.request_id) else {
            return;
        };
        self.record_gateway_reply(now);
        self.schedule_start(now, reply);
        if self.renewal.channel.links[gateway].handle_cookie(now, reply) {
            self.begin_session_close(now, gateway);
            // A robot without a lease changes its source port, which also invalidates the cookie.
            if self.get_motion_mode(now).is_normal() {
                self.send_early_hello(now, gateway);
            }
        }
    }

    /// Tells traffic control which gateways forward the robot's proofs. One that has not confirmed its
    /// session is used only if no other has, as in a roaming gap.
    pub(super) fn update_open_gateways(&mut self) {
        let Channel { links, traffic, .. } = &mut self.renewal.channel;
        let has_confirmed = links.iter().any(|link| link.session.is_confirmed());
        let gateways = GatewayIndexes::from_iter((0..links.len()).filter(|&index| {
            let session = &links[index].session;
            session.is_open()
                && session.is_confirmed() == has_confirmed
                && !self.peers.has_own_notice(index)
        }));
        traffic.common_gateway = gateways
            .iter()
            .copied()
            .min_by_key(|&index| links[index].address);
        let has_no_gateway = gateways.is_empty();
        if traffic.set_open_gateways(gateways) {
            if has_no_gateway {
                self.peers.expire_requests();
            }
            self.peers.restart_timers();
        }
    }

    /// Returns whether one forger may hold all sessions, and so could withdraw the lease.
    pub(super) fn has_only_unpinned_keys(&self) -> bool {
        let mut links = self.renewal.channel.links.iter();
        links.all(|link| link.session.has_unpinned_key())
    }

    /// Resumes the retries if the gateways were out of reach.
    pub(super) fn record_gateway_reply(&mut self, now: MonotonicTime) {
        if self.renewal.record_reply(now) {
            self.peers.expire_requests();
            self.peers.restart_timers();
        }
    }

    /// After a restart the whole site closes its sessions at once, so a robot that has another gateway
    /// delays its hello. If that has restarted too, delays would leave neighbours without a common gateway.
    fn begin_session_close(&mut self, now: MonotonicTime, gateway: usize) {
        let channel = &mut self.renewal.channel;
        let has_other_gateway = channel.links.iter().enumerate().any(|(index, link)| {
            index != gateway
                && link.session.is_confirmed()
                && !channel
                    .traffic
                    .has_reopened(now, index, SHARED_RESTART_DURATION)
        });
        let hello_time = now + channel.sample_delay(HELLO_SPREAD * has_other_gateway.into());
        channel.links[gateway].session.begin_close(now, hello_time);
        if !has_other_gateway {
            for link in &mut channel.links {
                link.session.advance_hello(now);
            }
        }
    }

    /// Sends a hello beside the checks of the session with `gateway`, if the robot cannot wait for them.
    fn send_early_hello(&mut self, now: MonotonicTime, gateway: usize) {
        let links = &mut self.renewal.channel.links;
        let is_only_gateway = links.len() == 1;
        let session = &mut links[gateway].session;
        // Until the checks have failed, only a welcome under the pinned key counts.
        if (is_only_gateway || session.has_unpinned_key()) && session.try_repeat_hello(now) {
            self.send_hello(gateway);
        }
    }
}
