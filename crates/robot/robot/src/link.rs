//! The robot's link to one gateway: its address, its cookie and its session.
//!
//! A renewal needs no session: without one, a request is sent plain. `docs/protocol/sessions.md`
//! describes the handshake.
//!
//! Any host can answer a hello. But a gateway derives the same key after a restart, so the robot *pins* its
//! first key, and the agent stores that pin. It uses another key only until a welcome shows that the gateway still has the pinned one.

use alloc::boxed::Box;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{Cookie, CookieReply};
use qlease_core::session::{
    SessionHeader, SessionId, SessionKey, SessionRequest, SessionTag, SyncKind, Welcome,
};
use qlease_core::{Digest, MonotonicTime};

use crate::event::{Outbox, TrafficClass};
use crate::policy::{
    HANDSHAKE_BACKOFF, IDLE_SESSION_INTERVAL, REPLY_TIMEOUT_MAX, SESSION_CHECK_DURATION_MIN,
    SESSION_CHECK_INTERVAL_MIN, SESSION_SILENCE_COUNT,
};
use crate::transfer::PathProbe;

/// The least time between the polls of a silent gateway. A full queue makes all robots send them.
const DOUBT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Of the attempts to confirm an open session with a silent gateway, one in this many is a hello.
const HELLO_ATTEMPT_INTERVAL: u32 = 4;
/// How long a session under a new key must last to replace the pinned key.
const PIN_DELAY: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct GatewayLink {
    pub(crate) address: SocketAddr,
    pub(crate) cookie: Cookie,
    pub(crate) session: LinkSession,
    pub(crate) path: PathProbe,
    /// When the gateway last stated the version of its directory, and that version.
    pub(crate) directory_claim: Option<(MonotonicTime, u64)>,
    instance_id: u32,
    /// The ID of every hello. It identifies the gateway and excludes off-path senders.
    pub(crate) hello_request_id: u32,
    pub(crate) last_request_id: Option<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct LinkSession {
    key: Option<Box<SessionKey>>,
    pinned_key: Option<Box<SessionKey>>,
    /// The ID of the pinned key. After the robot's start it has only this, from [`Robot::import_gateway_pins`](crate::Robot::import_gateway_pins).
    pub(crate) pinned_id: Option<SessionId>,
    /// When `key` gets pinned, if it differs from the pinned key.
    pin_time: Option<MonotonicTime>,
    /// It never decreases, so a delayed welcome cannot make the robot repeat a number that it has sent.
    last_sent_sequence: u64,
    /// The number that the welcome gave, or a later one that the robot has sent.
    last_sequence: u64,
    /// Whether the gateway is known to have the session and the robot's address.
    is_confirmed: bool,
    /// Whether timeouts, and not a handshake, have ended the confirmation.
    is_doubted: bool,
    /// Whether a session datagram has left since the timer last fired.
    has_sent: bool,
    /// Handshake datagrams since the session last stayed confirmed for [`IDLE_SESSION_INTERVAL`].
    attempt_count: u32,
    unconfirmed_poll_count: u32,
    unanswered_request_count: u32,
    /// The earliest time of the next hello, whatever the gateway sends.
    retry_time: MonotonicTime,
    /// When [`Self::handle_timeout`] is due.
    pub(crate) due_time: MonotonicTime,
    pending_close: Option<PendingClose>,
}

/// An unauthenticated reply has claimed that the gateway lacks the session. Any host can forge that and
/// the next welcome, so the robot keeps the key unless its checks get no reply:
/// [`SESSION_SILENCE_COUNT`] of them, or one if the hello can wait.
#[derive(Debug)]
struct PendingClose {
    check_count: u32,
    hello_time: MonotonicTime,
}

/// What a link's timer sends.
pub(crate) enum SessionStep {
    Hello,
    /// A sync without proofs.
    Sync(SyncKind),
}

impl GatewayLink {
    pub(crate) fn new(address: SocketAddr, request_id_seed: Digest) -> Self {
        let digest = Digest::compute("qlease/hello-request-id", &(request_id_seed, address));
        Self {
            hello_request_id: u32::from_le_bytes(digest.get_prefix()),
            instance_id: u32::from_le_bytes(request_id_seed.get_prefix()),
            session: LinkSession::default(),
            path: PathProbe::default(),
            directory_claim: None,
            address,
            cookie: Cookie::default(),
            last_request_id: None,
        }
    }

    pub(crate) fn has_address(&self, address: SocketAddr) -> bool {
        let canonicalize = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        canonicalize(self.address) == canonicalize(address)
    }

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
            destination: self.address.into(),
        };
        outbox.push_transmit(self.address, key.encode_request(header, request), class);
        self.session.has_sent = true;
        self.session.last_sent_sequence = header.sequence;
    }

    /// Stores a cookie. Returns whether the gateway rejects the previous one, and so has probably restarted.
    pub(crate) fn handle_cookie(&mut self, now: MonotonicTime, reply: &CookieReply) -> bool {
        let previous = core::mem::replace(&mut self.cookie, reply.cookie);
        if reply.is_request_served {
            return false;
        }
        // The cookie may have been forged, so a rejected check shows nothing about the session.
        if let Some(pending_close) = &mut self.session.pending_close {
            pending_close.check_count = 0;
            if previous != reply.cookie {
                self.session.due_time = now;
            }
            return false;
        }
        let has_restarted = ![reply.cookie, Cookie::default()].contains(&previous);
        if !has_restarted {
            self.session.unconfirmed_poll_count = 0;
        }
        has_restarted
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

    /// Returns whether the robot has had a session with this gateway since its own start.
    pub(crate) fn has_had_key(&self) -> bool {
        self.pinned_key.is_some()
    }

    /// Returns whether the gateway has claimed to lack the robot's earlier session, and has not opened another.
    pub(crate) fn is_lost(&self) -> bool {
        self.has_had_key() && (self.key.is_none() || self.pending_close.is_some())
    }

    pub(crate) fn get_key(&self) -> Option<&SessionKey> {
        self.key.as_deref()
    }

    pub(crate) fn has_request_id(&self, request_id: u32) -> bool {
        self.get_key()
            .is_some_and(|key| key.get_id().to_request_id() == request_id)
    }

    pub(crate) fn needs_hello(&self) -> bool {
        self.key.is_none() || self.unconfirmed_poll_count > SESSION_SILENCE_COUNT
    }

    /// Returns whether the session may be a forger's, because its key has replaced the pinned one.
    pub(crate) fn has_unpinned_key(&self) -> bool {
        self.pin_time.is_some()
    }

    /// Opens the session if the robot needs `welcome` and `tag` is valid, and returns whether it did.
    /// `derive_key` decapsulates its key.
    pub(crate) fn handle_welcome(
        &mut self,
        now: MonotonicTime,
        welcome: &Welcome,
        tag: &SessionTag,
        derive_key: impl FnOnce() -> SessionKey,
    ) -> bool {
        let is_in_doubt =
            self.needs_hello() || self.has_unpinned_key() || self.pending_close.is_some();
        let has_tag = |key: &SessionKey| is_in_doubt && key.verify_welcome(welcome, tag);
        if self.pinned_key.as_deref().is_some_and(has_tag) {
            self.key.clone_from(&self.pinned_key);
            self.pin_time = None;
        } else if (self.needs_hello() || self.has_unpinned_key() && self.pinned_key.is_none())
            && let Some(key) = Some(derive_key()).filter(has_tag)
            && let is_pinned = *self.pinned_id.get_or_insert(key.get_id()) == key.get_id()
            && (is_pinned || self.needs_hello())
        {
            self.pin_time = (!is_pinned).then(|| now + PIN_DELAY);
            if is_pinned {
                self.pinned_key = Some(Box::new(key.clone()));
            }
            self.key = Some(Box::new(key));
        } else {
            return false;
        }
        (self.is_confirmed, self.is_doubted, self.pending_close) = (false, false, None);
        self.last_sequence = welcome.last_sequence.max(self.last_sent_sequence);
        (self.unconfirmed_poll_count, self.due_time) = (0, now);
        self.unanswered_request_count = 0;
        true
    }

    /// Returns whether the backoff allows a hello beside the checks of an open session, and counts it.
    pub(crate) fn try_repeat_hello(&mut self, now: MonotonicTime) -> bool {
        let is_allowed = self.pending_close.is_some() && now >= self.retry_time;
        if is_allowed {
            self.record_attempt(now);
        }
        is_allowed
    }

    fn record_attempt(&mut self, now: MonotonicTime) {
        let delay = HANDSHAKE_BACKOFF.compute_delay(self.attempt_count);
        // Robots that start together queue behind each other, and none has a round trip yet.
        let is_first = self.pinned_key.is_none();
        self.retry_time = now
            + if is_first {
                delay.max(REPLY_TIMEOUT_MAX)
            } else {
                delay
            };
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Returns whether `datagram` is from this session, which confirms it.
    pub(crate) fn authenticate_datagram(&mut self, datagram: &[u8]) -> bool {
        let is_authentic = self
            .get_key()
            .is_some_and(|key| key.verify_datagram(datagram));
        if is_authentic {
            (self.pending_close, self.unanswered_request_count) = (None, 0);
        }
        if is_authentic && !core::mem::replace(&mut self.is_confirmed, true) {
            self.unconfirmed_poll_count = 0;
            self.due_time = self.due_time.max(self.retry_time + IDLE_SESSION_INTERVAL);
        }
        is_authentic
    }

    /// Counts a request for an object, and returns whether it is to be sent in the session.
    pub(crate) fn record_request(&mut self, now: MonotonicTime) -> bool {
        self.unanswered_request_count =
            (self.unanswered_request_count + 1) % (SESSION_SILENCE_COUNT + 1);
        if self.is_open() && self.unanswered_request_count == 0 {
            (self.is_confirmed, self.is_doubted) = (false, true);
            self.due_time = self.due_time.min(now + DOUBT_POLL_INTERVAL);
            return false;
        }
        self.is_open() && self.pending_close.is_none()
    }

    /// Notes a reply to a request for an object.
    pub(crate) fn record_reply(&mut self) {
        self.unanswered_request_count = 0;
    }

    /// Starts a [`PendingClose`], or discards a key that is already known to fail. No hello leaves
    /// before `hello_time`.
    pub(crate) fn begin_close(&mut self, now: MonotonicTime, hello_time: MonotonicTime) {
        if self.pending_close.is_some() {
            return;
        }
        self.is_confirmed = false;
        let hello_time = hello_time.max(self.retry_time);
        if self.needs_hello() {
            (self.key, self.due_time) = (None, hello_time);
        } else {
            self.pending_close = Some(PendingClose {
                check_count: 0,
                hello_time,
            });
            self.due_time = now;
        }
    }

    /// Ends the delay of a hello after the gateway's restart, apart from its backoff.
    pub(crate) fn advance_hello(&mut self, now: MonotonicTime) {
        let time = now.max(self.retry_time);
        if let Some(pending_close) = &mut self.pending_close {
            if self.due_time == pending_close.hello_time {
                self.due_time = self.due_time.min(time);
            }
            pending_close.hello_time = pending_close.hello_time.min(time);
        } else if self.key.is_none() && self.pinned_key.is_some() {
            self.due_time = self.due_time.min(time);
        }
    }

    /// Advances the session at its due time, and returns what to send.
    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        check_timeout: Duration,
    ) -> Option<SessionStep> {
        if self.is_confirmed {
            if self.pin_time.take_if(|time| *time <= now).is_some() {
                self.pinned_key.clone_from(&self.key);
                self.pinned_id = self.get_key().map(SessionKey::get_id);
            }
            if now >= self.retry_time + IDLE_SESSION_INTERVAL {
                self.attempt_count = 0;
            }
            self.due_time = now + IDLE_SESSION_INTERVAL;
            let is_idle = !core::mem::take(&mut self.has_sent);
            return is_idle.then_some(SessionStep::Sync(SyncKind::Extra));
        }
        if let Some(pending_close) = &mut self.pending_close {
            // While another gateway serves the robot, its hello is the next check.
            if pending_close.check_count == 1 && pending_close.hello_time > now + check_timeout {
                self.due_time = pending_close.hello_time;
                pending_close.check_count = SESSION_SILENCE_COUNT;
                return None;
            }
            if pending_close.check_count == SESSION_SILENCE_COUNT {
                self.due_time = pending_close.hello_time;
                (self.key, self.pending_close) = (None, None);
                return None;
            }
            pending_close.check_count += 1;
            let interval = SESSION_CHECK_DURATION_MIN.saturating_sub(check_timeout)
                / (SESSION_SILENCE_COUNT - 1);
            self.due_time = match pending_close.check_count {
                SESSION_SILENCE_COUNT => now + check_timeout,
                _ => now + interval.max(SESSION_CHECK_INTERVAL_MIN),
            };
            return Some(SessionStep::Sync(SyncKind::Poll));
        }
        self.record_attempt(now);
        self.due_time = self.retry_time;
        if self.is_open() && self.is_doubted {
            self.due_time = self.due_time.max(now + DOUBT_POLL_INTERVAL);
        }
        // A gateway that lacks the session says so, and a hello and its welcome are ten times as large.
        if !self.is_open()
            || self.needs_hello() && self.attempt_count.is_multiple_of(HELLO_ATTEMPT_INTERVAL)
        {
            return Some(SessionStep::Hello);
        }
        self.unconfirmed_poll_count += 1;
        Some(SessionStep::Sync(SyncKind::Poll))
    }
}
