//! The robot's sessions with its gateways, specified in `docs/protocol/sessions.md`.
//!
//! A renewal needs no session: without one, a request is sent plain. The robot keeps a
//! session with every gateway, so that each can forward datagrams to it.

use alloc::boxed::Box;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{Cookie, CookieReply};
use qlease_core::session::{HandshakeReply, Hello, SessionHeader, SessionKey, SessionRequest};
use qlease_core::{MonotonicTime, RobotId};

use crate::event::Outbox;
use crate::traffic::compute_backoff;
use crate::traffic::policy::{
    HANDSHAKE_TIMEOUT, KEEP_ALIVE_INTERVAL, SESSION_PROBE_DURATION_MIN, SESSION_PROBE_INTERVAL_MIN,
    SESSION_SILENCE_COUNT,
};
use crate::transfer::{Channel, GatewayLink};
use crate::{RobotKey, TrafficClass};

/// The handshakes and keep-alives of all sessions.
#[derive(Debug)]
pub(crate) struct SessionClient {
    robot_id: RobotId,
    robot_key: RobotKey,
    /// The earliest [`LinkSession::due_time`], or earlier.
    timeout: MonotonicTime,
    /// When the robot last repeated a request to a peer. One that crosses the peer's own gets no answer.
    pub(crate) retransmitted_at: MonotonicTime,
}

/// The session state of one [`GatewayLink`].
#[derive(Debug, Default)]
pub(crate) struct LinkSession {
    key: Option<Box<SessionKey>>,
    /// It never decreases, so a delayed welcome cannot make the robot repeat a number that it has sent.
    last_sent_sequence: u64,
    /// The number that the welcome gave, or a later one that the robot has sent.
    last_sequence: u64,
    /// Whether the gateway is known to have the session and the robot's address.
    is_confirmed: bool,
    /// Whether a session datagram has left since the timer last fired.
    has_sent: bool,
    /// Handshake datagrams since the session last stayed confirmed for a keep-alive interval.
    attempt_count: u32,
    unconfirmed_keep_alive_count: u32,
    unanswered_request_count: u32,
    /// The earliest time of the next hello, whatever the gateway sends.
    retry_time: MonotonicTime,
    due_time: MonotonicTime,
    /// When the oldest request to a peer since the gateway's latest datagram times out.
    answer_deadline: Option<MonotonicTime>,
    pending_close: Option<PendingClose>,
}

/// An unauthenticated reply has claimed that the gateway lacks the session. Any host can forge that and
/// the next welcome, so the robot keeps the key unless [`SESSION_SILENCE_COUNT`] probes get no confirmation.
#[derive(Debug)]
struct PendingClose {
    probe_count: u32,
    hello_time: MonotonicTime,
}

impl SessionClient {
    pub(crate) fn new(now: MonotonicTime, robot_id: RobotId, robot_key: RobotKey) -> Self {
        Self {
            robot_id,
            robot_key,
            timeout: now,
            retransmitted_at: MonotonicTime::ZERO,
        }
    }

    #[inline]
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        self.timeout
    }

    /// Must be called after the links have changed.
    pub(crate) fn update_timeout(&mut self, channel: &Channel) {
        let due_times = channel.links.iter().map(|link| link.session.due_time);
        self.timeout = due_times.fold(MonotonicTime::MAX, Ord::min);
    }

    /// Sends the hellos and keep-alives that are due. Returns whether it has discarded a session key.
    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
    ) -> bool {
        if now < self.timeout {
            return false;
        }
        let mut has_closed_session = false;
        for (index, link) in channel.links.iter_mut().enumerate() {
            match (link.session.due_time <= now, link.session.is_confirmed) {
                (false, _) => {}
                (true, _) if link.session.pending_close.is_some() => {
                    let timeout = channel.traffic.compute_session_probe_timeout(index);
                    link.probe_session(now, timeout, outbox);
                    has_closed_session |= !link.session.is_open();
                    if link.session.due_time <= now {
                        self.continue_handshake(now, link, outbox);
                    }
                }
                (true, true) => link.send_keep_alive(now, outbox),
                (true, false) => self.continue_handshake(now, link, outbox),
            }
        }
        self.update_timeout(channel);
        has_closed_session
    }

    /// Handles a welcome, or the notice that a gateway lacks the session.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        source: SocketAddr,
        reply: &HandshakeReply,
    ) {
        let Some(index) = channel.find_link(source, reply.get_request_id()) else {
            return;
        };
        let session = &mut channel.links[index].session;
        match reply {
            HandshakeReply::Welcome {
                welcome,
                ciphertext,
                tag,
            } if session.needs_hello() => {
                let key = SessionKey::new(&self.robot_key.decapsulate_secret(ciphertext));
                if !key.verify_welcome(welcome, tag) {
                    return;
                }
                (session.key, session.is_confirmed) = (Some(Box::new(key)), false);
                session.last_sequence = welcome.last_sequence.max(session.last_sent_sequence);
                (session.unconfirmed_keep_alive_count, session.due_time) = (0, now);
                session.unanswered_request_count = 0;
            }
            HandshakeReply::Welcome { .. } => {}
            HandshakeReply::UnknownSession { .. } => channel.begin_close(now, index),
        }
        self.update_timeout(channel);
    }

    /// Handles an authentic datagram. It shows that the radio works, so each other gateway through which
    /// a request has timed out must confirm its session.
    pub(crate) fn check_silence(&mut self, channel: &mut Channel) {
        for GatewayLink { session, .. } in &mut channel.links {
            let is_overdue = |deadline: &mut MonotonicTime| *deadline <= self.retransmitted_at;
            if session.answer_deadline.take_if(is_overdue).is_some()
                && session.pending_close.is_none()
            {
                (session.is_confirmed, session.due_time) = (false, session.retry_time);
                self.timeout = self.timeout.min(session.due_time);
            }
        }
    }

    /// Stores a cookie. A gateway that rejects the previous one has probably restarted.
    pub(crate) fn handle_cookie(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        source: SocketAddr,
        reply: &CookieReply,
    ) {
        let Some(index) = channel.find_link(source, reply.request_id) else {
            return;
        };
        let link = &mut channel.links[index];
        let previous = core::mem::replace(&mut link.cookie, reply.cookie);
        if reply.is_request_served {
            return;
        }
        // The cookie may have been forged, so a rejected keep-alive shows nothing about the session.
        if let Some(pending_close) = &mut link.session.pending_close {
            pending_close.probe_count = 0;
            if previous != reply.cookie {
                link.session.due_time = now;
            }
        } else if ![reply.cookie, Cookie::default()].contains(&previous) {
            channel.begin_close(now, index);
        } else {
            link.session.unconfirmed_keep_alive_count = 0;
        }
        self.update_timeout(channel);
    }

    fn continue_handshake(&self, now: MonotonicTime, link: &mut GatewayLink, outbox: &mut Outbox) {
        if link.session.needs_hello() {
            let hello = Hello {
                request_id: link.hello_request_id,
                robot: self.robot_id.clone(),
                public_key: Box::new(self.robot_key.derive_public_key()),
            };
            outbox.push_transmit(link.address, hello.encode(), TrafficClass::Control);
        } else {
            let request = SessionRequest::KeepAlive {
                needs_confirmation: true,
            };
            link.send_in_session(outbox, &request, TrafficClass::Control);
            link.session.unconfirmed_keep_alive_count += 1;
        }
        let session = &mut link.session;
        session.retry_time = now
            + compute_backoff(
                HANDSHAKE_TIMEOUT,
                session.attempt_count,
                KEEP_ALIVE_INTERVAL / 2,
            );
        session.due_time = session.retry_time;
        session.attempt_count = session.attempt_count.saturating_add(1);
    }
}

impl LinkSession {
    /// Returns whether the robot can send session datagrams.
    pub(crate) fn is_open(&self) -> bool {
        self.key.is_some()
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Notes a request to a peer, whose answer the gateway should deliver by `deadline`.
    pub(crate) fn expect_answer(&mut self, deadline: MonotonicTime) {
        self.answer_deadline.get_or_insert(deadline);
    }

    pub(crate) fn has_request_id(&self, request_id: u32) -> bool {
        self.key
            .as_ref()
            .is_some_and(|key| key.get_id().to_request_id() == request_id)
    }

    /// Returns whether `datagram` is from this session, which confirms it.
    pub(crate) fn authenticate_datagram(&mut self, datagram: &[u8]) -> bool {
        let is_authentic = self
            .key
            .as_ref()
            .is_some_and(|key| key.verify_datagram(datagram));
        self.answer_deadline.take_if(|_| is_authentic);
        self.pending_close.take_if(|_| is_authentic);
        if is_authentic && !core::mem::replace(&mut self.is_confirmed, true) {
            self.unconfirmed_keep_alive_count = 0;
            self.due_time = self.due_time.max(self.retry_time + KEEP_ALIVE_INTERVAL);
        }
        is_authentic
    }

    /// Counts a request for an object, and returns whether it is to be sent in the session.
    pub(crate) fn record_request(&mut self) -> bool {
        self.unanswered_request_count = (self.unanswered_request_count + 1) % SESSION_SILENCE_COUNT;
        if self.is_open() && self.unanswered_request_count == 0 {
            self.is_confirmed = false;
            return false;
        }
        self.is_open() && self.pending_close.is_none()
    }

    /// Notes a reply to a request for an object.
    pub(crate) fn record_reply(&mut self) {
        self.unanswered_request_count = 0;
    }

    fn needs_hello(&self) -> bool {
        self.key.is_none() || self.unconfirmed_keep_alive_count > SESSION_SILENCE_COUNT
    }
}

impl Channel {
    /// Starts a [`PendingClose`] for `gateway`, or discards a key that is already known to fail. After a
    /// restart the whole site does that at once, so a robot that has another gateway delays its hello.
    fn begin_close(&mut self, now: MonotonicTime, gateway: usize) {
        let session = &mut self.links[gateway].session;
        if session.pending_close.is_some() {
            return;
        }
        session.is_confirmed = false;
        let mut hello_time = session.retry_time;
        if self.links.iter().any(|link| link.session.is_confirmed) {
            hello_time = hello_time.max(now + self.sample_delay(KEEP_ALIVE_INTERVAL / 2));
        }
        let session = &mut self.links[gateway].session;
        if session.needs_hello() {
            (session.key, session.due_time) = (None, hello_time);
        } else {
            session.pending_close = Some(PendingClose {
                probe_count: 0,
                hello_time,
            });
            session.due_time = now;
        }
    }
}

impl GatewayLink {
    /// Sends `request` authenticated, if the link has a session.
    pub(crate) fn send_in_session(
        &mut self,
        outbox: &mut Outbox,
        request: &SessionRequest,
        class: TrafficClass,
    ) {
        let Some(key) = &self.session.key else {
            return;
        };
        self.session.last_sequence = self.session.last_sequence.saturating_add(1);
        let header = SessionHeader {
            session_id: key.get_id(),
            instance_id: self.instance_id,
            sequence: self.session.last_sequence,
            cookie: self.cookie,
            destination_hash: SessionHeader::hash_destination(self.address.ip()),
        };
        let datagram = key.encode_request(header, request);
        outbox.push_transmit(self.address, datagram, class);
        self.session.has_sent = true;
        self.session.last_sent_sequence = header.sequence;
    }

    /// Sends the next probe of the [`PendingClose`], or discards the key `timeout` after the last one.
    fn probe_session(&mut self, now: MonotonicTime, timeout: Duration, outbox: &mut Outbox) {
        let session = &mut self.session;
        let Some(pending_close) = &mut session.pending_close else {
            return;
        };
        if pending_close.probe_count == SESSION_SILENCE_COUNT {
            session.due_time = pending_close.hello_time;
            (session.key, session.pending_close) = (None, None);
            return;
        }
        pending_close.probe_count += 1;
        session.due_time = match pending_close.probe_count {
            SESSION_SILENCE_COUNT => now + timeout,
            _ => {
                let interval = SESSION_PROBE_DURATION_MIN.saturating_sub(timeout)
                    / (SESSION_SILENCE_COUNT - 1);
                now + interval.max(SESSION_PROBE_INTERVAL_MIN)
            }
        };
        let request = SessionRequest::KeepAlive {
            needs_confirmation: true,
        };
        self.send_in_session(outbox, &request, TrafficClass::Control);
    }

    fn send_keep_alive(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        let request = SessionRequest::KeepAlive {
            needs_confirmation: false,
        };
        if !self.session.has_sent {
            self.send_in_session(outbox, &request, TrafficClass::Control);
        }
        let session = &mut self.session;
        if now >= session.retry_time + KEEP_ALIVE_INTERVAL {
            session.attempt_count = 0;
        }
        (session.has_sent, session.due_time) = (false, now + KEEP_ALIVE_INTERVAL);
    }
}
