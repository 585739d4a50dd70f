//! The robot's sessions with its gateways, specified in `docs/protocol/sessions.md`.
//!
//! A session is never a precondition: without one, a request is sent plain. The robot keeps a
//! session with every gateway, so that each can forward datagrams to it.

use alloc::boxed::Box;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{Cookie, CookieReply};
use qlease_core::session::{SessionHeader, SessionKey, SessionRequest};
use qlease_core::status::{ReportKey, StatusQuery, StatusReply, StatusRequest};
use qlease_core::{MonotonicTime, RobotId, codec};

use crate::event::Outbox;
use crate::transfer::{Channel, GatewayLink, compute_backoff};
use crate::{RobotKey, TrafficClass};

/// An idle session sends after one to two of these intervals. That keeps a NAT mapping open, and
/// bounds how long a restarted gateway cannot reach the robot.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
/// The first retransmission timeout of the handshake. It doubles with each attempt.
const HANDSHAKE_TIMEOUT_INITIAL: Duration = Duration::from_millis(150);
const HANDSHAKE_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// Unconfirmed keep-alives after which the robot sends a hello, as the gateway may have been downgraded.
const CONFIRMATION_ATTEMPT_COUNT_MAX: u32 = 4;
/// Of this many consecutive unanswered requests one is plain, for the same reason.
const PLAIN_REQUEST_PERIOD: u32 = 3;

/// The handshakes and keep-alives of all sessions.
#[derive(Debug)]
pub(crate) struct SessionClient {
    robot_id: RobotId,
    robot_key: RobotKey,
    /// The earliest [`LinkSession::due_time`], or earlier.
    timeout: MonotonicTime,
}

/// The session state of one [`GatewayLink`].
#[derive(Debug, Default)]
pub(crate) struct LinkSession {
    pub(crate) reports: Option<Sequenced<ReportKey>>,
    /// Absent also if the gateway's version has only reports.
    datagrams: Option<Box<Sequenced<SessionKey>>>,
    /// The last sequence number sent, so that a delayed welcome cannot make the robot repeat any.
    last_sent_sequence: u64,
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
}

/// A key and the last sequence number used with it.
#[derive(Debug)]
pub(crate) struct Sequenced<Key> {
    pub(crate) key: Key,
    last_sequence: u64,
}

impl<Key> Sequenced<Key> {
    pub(crate) fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence = self.last_sequence.saturating_add(1);
        self.last_sequence
    }
}

impl SessionClient {
    pub(crate) fn new(now: MonotonicTime, robot_id: RobotId, robot_key: RobotKey) -> Self {
        Self {
            robot_id,
            robot_key,
            timeout: now,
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

    /// Sends the hellos and keep-alives that are due.
    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
    ) {
        if now < self.timeout {
            return;
        }
        for link in &mut channel.links {
            match (link.session.due_time <= now, link.session.is_confirmed) {
                (false, _) => {}
                (true, true) => link.send_keep_alive(now, outbox, &self.robot_id),
                (true, false) => self.continue_handshake(now, link, outbox),
            }
        }
        self.update_timeout(channel);
    }

    /// Handles a welcome, or the notice that a gateway lacks the session. Ignores any other reply.
    pub(crate) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        source: SocketAddr,
        reply: &StatusReply,
    ) {
        let Some(index) = channel.find_link(source, reply.get_request_id()) else {
            return;
        };
        let session = &mut channel.links[index].session;
        match reply {
            StatusReply::Welcome {
                welcome,
                ciphertext,
                tag,
            } if session.needs_hello() => {
                let secret = self.robot_key.decapsulate_secret(ciphertext);
                let (key, last_sequence) = (ReportKey::new(secret), welcome.last_sequence);
                if !key.verify_tag(welcome, tag) {
                    return;
                }
                session.reports = Some(Sequenced { key, last_sequence });
                let last_sequence = last_sequence.max(session.last_sent_sequence);
                session.datagrams = welcome.supports_sessions().then(|| {
                    let key = SessionKey::new(&secret);
                    Box::new(Sequenced { key, last_sequence })
                });
                session.is_confirmed = session.datagrams.is_none();
                (session.unconfirmed_keep_alive_count, session.due_time) = (0, now);
                session.unanswered_request_count = 0;
            }
            StatusReply::UnknownKey { .. } => session.discard_keys(),
            _ => {}
        }
        self.update_timeout(channel);
    }

    /// Stores a cookie. A gateway that rejects the previous one has probably restarted.
    pub(crate) fn handle_cookie(
        &mut self,
        channel: &mut Channel,
        source: SocketAddr,
        reply: &CookieReply,
    ) {
        let Some(index) = channel.find_link(source, reply.request_id) else {
            return;
        };
        let link = &mut channel.links[index];
        let previous = core::mem::replace(&mut link.cookie, reply.cookie);
        if !reply.is_request_served && ![reply.cookie, Cookie::default()].contains(&previous) {
            link.session.discard_keys();
            self.update_timeout(channel);
        }
    }

    fn continue_handshake(&self, now: MonotonicTime, link: &mut GatewayLink, outbox: &mut Outbox) {
        if link.session.needs_hello() {
            let hello = StatusQuery::Hello {
                robot: self.robot_id.clone(),
                public_key: Box::new(self.robot_key.derive_public_key()),
            };
            link.send_plain_query(outbox, hello);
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
                HANDSHAKE_TIMEOUT_INITIAL,
                session.attempt_count,
                HANDSHAKE_TIMEOUT_MAX,
            );
        session.due_time = session.retry_time;
        session.attempt_count = session.attempt_count.saturating_add(1);
    }
}

impl LinkSession {
    /// Returns whether the robot can send session datagrams.
    pub(crate) fn is_open(&self) -> bool {
        self.datagrams.is_some()
    }

    pub(crate) fn has_request_id(&self, request_id: u32) -> bool {
        let datagrams = self.datagrams.as_ref();
        datagrams.is_some_and(|datagrams| datagrams.key.get_id().to_request_id() == request_id)
    }

    /// Returns whether `datagram` is from this session, which confirms it.
    pub(crate) fn authenticate_datagram(&mut self, datagram: &[u8]) -> bool {
        let datagrams = self.datagrams.as_ref();
        let is_authentic = datagrams.is_some_and(|state| state.key.verify_datagram(datagram));
        if is_authentic && !core::mem::replace(&mut self.is_confirmed, true) {
            self.unconfirmed_keep_alive_count = 0;
            self.due_time = self.due_time.max(self.retry_time + KEEP_ALIVE_INTERVAL);
        }
        is_authentic
    }

    /// Counts a request for an object, and returns whether it is to be sent in the session.
    pub(crate) fn record_request(&mut self) -> bool {
        self.unanswered_request_count = (self.unanswered_request_count + 1) % PLAIN_REQUEST_PERIOD;
        if self.is_open() && self.unanswered_request_count == 0 {
            self.is_confirmed = false;
            return false;
        }
        self.is_open()
    }

    /// Notes a reply to a request for an object.
    pub(crate) fn record_reply(&mut self) {
        self.unanswered_request_count = 0;
    }

    fn needs_hello(&self) -> bool {
        self.reports.is_none()
            || self.unconfirmed_keep_alive_count >= CONFIRMATION_ATTEMPT_COUNT_MAX
    }

    fn discard_keys(&mut self) {
        (self.reports, self.datagrams, self.is_confirmed) = (None, None, false);
        self.due_time = self.retry_time;
    }
}

impl GatewayLink {
    /// Sends `request` authenticated, or returns `false` if the link has no session.
    pub(crate) fn send_in_session(
        &mut self,
        outbox: &mut Outbox,
        request: &SessionRequest,
        class: TrafficClass,
    ) -> bool {
        let Some(datagrams) = &mut self.session.datagrams else {
            return false;
        };
        let header = SessionHeader {
            session_id: datagrams.key.get_id(),
            instance_id: self.instance_id,
            sequence: datagrams.allocate_sequence(),
            cookie: self.cookie,
            destination_hash: SessionHeader::hash_destination(self.address.ip()),
        };
        let datagram = datagrams.key.encode_request(header, request);
        outbox.push_transmit(self.address, datagram, class);
        self.session.has_sent = true;
        self.session.last_sent_sequence = header.sequence;
        true
    }

    /// Sends `query` in the session, or plain if the link has none.
    pub(crate) fn send_status_query(&mut self, outbox: &mut Outbox, query: StatusQuery) {
        if !self.session.is_open() {
            return self.send_plain_query(outbox, query);
        }
        let request_id = self.status_request_id;
        let request = SessionRequest::Status { query, request_id };
        self.send_in_session(outbox, &request, TrafficClass::Control);
    }

    fn send_plain_query(&self, outbox: &mut Outbox, query: StatusQuery) {
        let request = StatusRequest {
            query,
            request_id: self.status_request_id,
            cookie: self.cookie,
        };
        outbox.push_transmit(self.address, codec::encode(&request), TrafficClass::Control);
    }

    fn send_keep_alive(&mut self, now: MonotonicTime, outbox: &mut Outbox, robot_id: &RobotId) {
        let request = SessionRequest::KeepAlive {
            needs_confirmation: false,
        };
        if !self.session.has_sent && !self.send_in_session(outbox, &request, TrafficClass::Control)
        {
            // Once this older gateway is upgraded, it rejects the cookie of any query.
            let robot = robot_id.clone();
            self.send_plain_query(outbox, StatusQuery::Locate { robot });
        }
        let session = &mut self.session;
        if now >= session.retry_time + KEEP_ALIVE_INTERVAL {
            session.attempt_count = 0;
        }
        (session.has_sent, session.due_time) = (false, now + KEEP_ALIVE_INTERVAL);
    }
}
