//! Tells the agent which robots the application senses, without waiting for it.
//!
//! Requests travel on the subscription's connection, whose thread discards their responses. At most
//! one is unanswered, so it fits the socket's buffer even if the agent is frozen.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use hashbrown::DefaultHashBuilder;
use qlease_core::{MonotonicTime, RobotId};
use serde::Serialize;
use socket2::SockRef;

use crate::detections::ScanRequest;
use crate::protocol::RequestError;
use crate::surroundings::{SENSED_ROBOT_COUNT_MAX, parse_robot_id, validate_arguments};

/// How often unchanged arguments are sent again, so that another client's calls end no contact.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Bounds the queue while the agent is frozen.
const RECENT_CHECK_COUNT_MAX: usize = 256;

/// The arguments of one check. They serialize as [`Request::CheckSurroundings`](crate::protocol::Request).
#[derive(Serialize)]
#[serde(tag = "method", rename = "check_surroundings")]
pub(super) struct SensedRobots<'a> {
    pub(super) zone: &'a str,
    pub(super) neighbours: &'a [Option<&'a str>],
    pub(super) approaching: &'a [&'a str],
}

impl SensedRobots<'_> {
    /// Replaces invalid or discarded arguments. The agent rejects it, and reports a gap in its contacts.
    pub(super) const INVALID: Self = Self {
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

    fn encode_request(&self) -> Vec<u8> {
        let mut neighbours = self.neighbours.iter().flatten();
        let is_valid = self.validate().is_ok() && neighbours.all(|id| RobotId::new(id).is_ok());
        if is_valid {
            return encode_line(self);
        }
        // Invalid arguments have no size bound. The well-formed neighbours still count as contacts.
        let is_well_formed = |id: &Option<&str>| id.is_some_and(|id| RobotId::new(id).is_ok());
        let neighbours = self.neighbours.iter().copied().filter(is_well_formed);
        let robots = SensedRobots {
            neighbours: &Vec::from_iter(neighbours.take(SENSED_ROBOT_COUNT_MAX)),
            ..SensedRobots::INVALID
        };
        encode_line(&robots)
    }

    /// Computes a hash that ignores the order of the robots, which often follows their distance.
    fn compute_fingerprint(&self, hasher: &DefaultHashBuilder) -> u64 {
        let neighbours = self.neighbours.iter().map(|&id| (id, false));
        neighbours
            .chain(self.approaching.iter().map(|&id| (Some(id), true)))
            .map(|entry| hasher.hash_one(entry))
            .fold(hasher.hash_one(self.zone), u64::wrapping_add)
    }
}

fn encode_line(request: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(request).expect("a request is valid JSON");
    line.push(b'\n');
    line
}

/// A check of the last [`REPEAT_INTERVAL`], or an older one that is still unsent.
#[derive(Debug)]
struct RecentCheck {
    fingerprint: u64,
    repeat_at: MonotonicTime,
    /// The request, until it is sent.
    line: Option<Vec<u8>>,
}

/// What the agent has been told on one connection, and is still to be told.
#[derive(Debug, Default)]
pub(super) struct SensedRobotSender {
    pub(super) is_response_pending: bool,
    hasher: DefaultHashBuilder,
    /// Oldest first. An application may make several different checks in each cycle.
    checks: VecDeque<RecentCheck>,
    /// Whether the full queue has lost an unsent check, of which the agent does not know yet.
    has_discarded_check: bool,
    /// The newest scan, until it is sent. An older one is of no use to peers.
    scan_line: Option<Vec<u8>>,
}

impl SensedRobotSender {
    /// Queues `robots` unless an equal check is recent. Returns whether a request can be sent now.
    pub(super) fn queue_check(&mut self, now: MonotonicTime, robots: SensedRobots) -> bool {
        let fingerprint = robots.compute_fingerprint(&self.hasher);
        self.checks
            .retain(|check| now < check.repeat_at || check.line.is_some());
        if !self
            .checks
            .iter()
            .any(|check| check.fingerprint == fingerprint)
        {
            if self.checks.len() == RECENT_CHECK_COUNT_MAX {
                let oldest = self.checks.pop_front();
                self.has_discarded_check |= oldest.is_some_and(|check| check.line.is_some());
            }
            self.checks.push_back(RecentCheck {
                fingerprint,
                repeat_at: now + REPEAT_INTERVAL,
                line: Some(robots.encode_request()),
            });
        }
        !self.is_response_pending && self.checks.iter().any(|check| check.line.is_some())
    }

    /// Queues the valid `request`. Returns whether it can be sent now.
    pub(super) fn queue_scan(&mut self, request: &ScanRequest) -> bool {
        self.scan_line = Some(encode_line(request));
        !self.is_response_pending
    }

    /// Sends the scan, or else the oldest queued check. The previous one must have its response.
    pub(super) fn send_next_check(&mut self, stream: &UnixStream) {
        let line = if std::mem::take(&mut self.has_discarded_check) {
            Some(encode_line(&SensedRobots::INVALID))
        } else {
            self.scan_line
                .take()
                .or_else(|| self.checks.iter_mut().find_map(|check| check.line.take()))
        };
        let Some(line) = line else {
            return;
        };
        self.is_response_pending = true;
        let flags = libc::MSG_NOSIGNAL | libc::MSG_DONTWAIT;
        if SockRef::from(stream).send_with_flags(&line, flags).ok() != Some(line.len()) {
            // The subscription's thread then reconnects, unless it is already doing so.
            stream.shutdown(Shutdown::Both).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use serde_json::{Value, json};

    use super::*;

    /// Queues `check_count` checks a second apart, and returns the first request that is then sent.
    fn read_first_request(check_count: usize) -> Value {
        let mut sender = SensedRobotSender::default();
        for index in 0..check_count as u64 {
            let robot_id = format!("peer-{index}");
            let robots = SensedRobots {
                zone: "dock",
                neighbours: &[Some(&robot_id)],
                approaching: &[],
            };
            sender.queue_check(MonotonicTime::from_millis(index * 1000), robots);
        }
        let (client, agent) = UnixStream::pair().unwrap();
        sender.send_next_check(&client);
        serde_json::from_str(&BufReader::new(agent).lines().next().unwrap().unwrap()).unwrap()
    }

    #[test]
    fn unsent_check_is_kept_or_reported_as_invalid() {
        let request = read_first_request(RECENT_CHECK_COUNT_MAX);
        assert_eq!(request["neighbours"], json!(["peer-0"]));
        assert_eq!(read_first_request(RECENT_CHECK_COUNT_MAX + 1)["zone"], "");
    }

    #[test]
    fn invalid_check_keeps_its_well_formed_neighbours() {
        let robots = SensedRobots {
            zone: "dock",
            neighbours: &[Some("amr 7"), Some("peer")],
            approaching: &[],
        };
        let request: Value = serde_json::from_slice(&robots.encode_request()).unwrap();
        assert_eq!(request["zone"], "");
        assert_eq!(request["neighbours"], json!(["peer"]));
    }
}
