//! Tells the agent which robots the application senses, without waiting for it.
//!
//! Requests travel on the subscription's connection, whose thread discards their responses. At most
//! one is unanswered, so it fits the socket's buffer even if the agent is frozen.

use std::hash::BuildHasher;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use hashbrown::DefaultHashBuilder;
use qlease_core::{MonotonicTime, RobotId};
use serde::Serialize;
use socket2::SockRef;

use crate::protocol::RequestError;
use crate::surroundings::{parse_robot_id, validate_arguments};

/// How often unchanged arguments are sent again, so that another client's calls end no contact.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// The arguments of one check. They serialize as [`Request::CheckSurroundings`](crate::protocol::Request).
#[derive(Serialize)]
#[serde(tag = "method", rename = "check_surroundings")]
pub(super) struct SensedRobots<'a> {
    pub(super) zone: &'a str,
    pub(super) neighbours: &'a [Option<&'a str>],
    pub(super) approaching: &'a [&'a str],
}

impl SensedRobots<'_> {
    /// Replaces invalid arguments, whose size has no bound. The agent rejects it too.
    const INVALID: Self = Self {
        zone: "",
        neighbours: &[],
        approaching: &[],
    };

    /// Checks the sizes and the approaching robots. The check itself finds a malformed neighbour.
    pub(super) fn validate(&self) -> Result<(), RequestError> {
        validate_arguments(self.zone, self.neighbours.len() + self.approaching.len())?;
        for (index, text) in self.approaching.iter().enumerate() {
            parse_robot_id("approaching", index, text)?;
        }
        Ok(())
    }

    /// Computes a hash that ignores the order of the robots, which often follows their distance.
    fn compute_fingerprint(&self, hasher: &DefaultHashBuilder) -> u64 {
        let neighbours = self.neighbours.iter().flatten().map(|id| (id, false));
        neighbours
            .chain(self.approaching.iter().map(|id| (id, true)))
            .map(|entry| hasher.hash_one(entry))
            .fold(hasher.hash_one(self.zone), u64::wrapping_add)
    }
}

/// What the agent was last told on one connection.
#[derive(Debug, Default)]
pub(super) struct SensedRobotSender {
    pub(super) is_response_pending: bool,
    hasher: DefaultHashBuilder,
    fingerprint: u64,
    repeat_at: MonotonicTime,
}

impl SensedRobotSender {
    /// Sends `robots` if they changed or are due. A later call sends what this one has to skip.
    pub(super) fn send_robots(
        &mut self,
        now: MonotonicTime,
        stream: &UnixStream,
        robots: SensedRobots,
    ) {
        let fingerprint = robots.compute_fingerprint(&self.hasher);
        if self.is_response_pending || (fingerprint == self.fingerprint && now < self.repeat_at) {
            return;
        }
        let mut neighbours = robots.neighbours.iter().flatten();
        let is_valid = robots.validate().is_ok() && neighbours.all(|id| RobotId::new(id).is_ok());
        let robots = if is_valid {
            robots
        } else {
            SensedRobots::INVALID
        };
        self.is_response_pending = true;
        (self.fingerprint, self.repeat_at) = (fingerprint, now + REPEAT_INTERVAL);
        let mut line = serde_json::to_vec(&robots).expect("a request is valid JSON");
        line.push(b'\n');
        let flags = libc::MSG_NOSIGNAL | libc::MSG_DONTWAIT;
        if SockRef::from(stream).send_with_flags(&line, flags).ok() != Some(line.len()) {
            // The subscription's thread then reconnects, unless it is already doing so.
            stream.shutdown(Shutdown::Both).ok();
        }
    }
}
