//! Ranks the paths to peers: the direct one, and one through each gateway.
//!
//! Successive transmissions of a request take successive paths. A withholding gateway, a peer
//! without sessions and an access point that isolates its clients therefore each cost one or two
//! timeouts, and no datagram is sent twice at once. A path that often fails where another succeeds
//! is ranked last.

use core::time::Duration;

use qlease_core::MonotonicTime;
use smallvec::SmallVec;

use crate::GATEWAY_COUNT_MAX;

/// The weight of the newest request in a path's failure rate.
const FAILURE_RATE_GAIN: f32 = 1.0 / 8.0;
/// Reached after five consecutive failures. A loss of 10% on each of four hops gives 0.34.
const FAILURE_RATE_MAX: f32 = 0.45;
/// The same limit for a gateway, which is cheaper to replace.
const GATEWAY_FAILURE_RATE_MAX: f32 = 0.36;
/// Below this rate a gateway is reliable enough for requests without time to spare.
const RELIABLE_FAILURE_RATE_MAX: f32 = 0.15;
/// Four successes make a new gateway reliable, and two failures demote it.
const GATEWAY_FAILURE_RATE_INITIAL: f32 = 0.25;
/// How long a path is ranked last before it is tried first again.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);
/// A request with more transmissions than this met an outage of all paths, such as a roaming gap.
const CONCLUSIVE_ATTEMPT_COUNT_MAX: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PeerPath {
    Direct,
    Gateway(u8),
}

impl PeerPath {
    fn to_index(self) -> usize {
        match self {
            Self::Direct => GATEWAY_COUNT_MAX,
            Self::Gateway(index) => index.into(),
        }
    }
}

/// The paths that the transmissions of one request have taken.
#[derive(Clone, Copy, Default)]
pub(super) struct PathAttempts {
    mask: u16,
    count: u8,
    pub(super) latest_path: Option<PeerPath>,
}

impl PathAttempts {
    pub(super) fn record_attempt(&mut self, path: PeerPath) {
        self.mask |= 1 << path.to_index();
        self.latest_path = Some(path);
        self.count = self.count.saturating_add(1);
    }

    /// Returns whether an answer over `path` follows a transmission through another gateway.
    pub(super) fn is_failover(self, path: PeerPath) -> bool {
        (0..GATEWAY_COUNT_MAX).any(|index| index != path.to_index() && self.has_index(index))
    }

    fn has_index(self, index: usize) -> bool {
        self.mask >> index & 1 == 1
    }
}

#[derive(Clone, Copy, Default)]
struct PathHealth {
    failure_rate: f32,
    demoted_until: MonotonicTime,
}

pub(super) struct PathTable {
    /// The gateways with a session, in the order in which every robot prefers them.
    pub(super) gateway_indexes: SmallVec<[u8; GATEWAY_COUNT_MAX]>,
    health: [PathHealth; GATEWAY_COUNT_MAX + 1],
}

impl Default for PathTable {
    fn default() -> Self {
        let mut health = [PathHealth {
            failure_rate: GATEWAY_FAILURE_RATE_INITIAL,
            demoted_until: MonotonicTime::ZERO,
        }; GATEWAY_COUNT_MAX + 1];
        health[PeerPath::Direct.to_index()] = PathHealth::default();
        Self {
            gateway_indexes: SmallVec::new(),
            health,
        }
    }
}

impl PathTable {
    pub(super) fn is_demoted(&self, now: MonotonicTime, path: PeerPath) -> bool {
        now < self.health[path.to_index()].demoted_until
    }

    /// Returns whether the preferred gateway has served recent requests or is the only choice, or
    /// `None` if no gateway is preferable to the direct path.
    pub(super) fn check_relay_reliability(&self, now: MonotonicTime) -> Option<bool> {
        let path = Some(self.rank_paths(now, true)[0]).filter(|path| *path != PeerPath::Direct)?;
        Some(
            self.health[path.to_index()].failure_rate < RELIABLE_FAILURE_RATE_MAX
                || self.is_demoted(now, PeerPath::Direct),
        )
    }

    /// Lists the paths of successive transmissions. The direct path appears twice unless it is
    /// demoted, so that ordinary loss puts little load on the gateways.
    pub(super) fn rank_paths(
        &self,
        now: MonotonicTime,
        prefers_relay: bool,
    ) -> SmallVec<[PeerPath; GATEWAY_COUNT_MAX + 2]> {
        let is_demoted = |path: &PeerPath| self.is_demoted(now, *path);
        let mut paths =
            SmallVec::from_iter(self.gateway_indexes.iter().copied().map(PeerPath::Gateway));
        paths.sort_by_key(is_demoted);
        let healthy_count = paths.partition_point(|path| !is_demoted(path));
        if is_demoted(&PeerPath::Direct) {
            paths.push(PeerPath::Direct);
        } else {
            // After a first gateway, the second one precedes the repetition of the direct path.
            for position in [2, 1] {
                paths.insert(
                    healthy_count.min(position * usize::from(prefers_relay)),
                    PeerPath::Direct,
                );
            }
        }
        paths
    }

    /// Records that the first reply to a request with `attempts` came over `path`.
    pub(super) fn record_reply(
        &mut self,
        now: MonotonicTime,
        attempts: PathAttempts,
        path: PeerPath,
    ) {
        if attempts.count > CONCLUSIVE_ATTEMPT_COUNT_MAX || !attempts.has_index(path.to_index()) {
            return;
        }
        for (index, health) in self.health.iter_mut().enumerate() {
            if attempts.has_index(index) {
                let has_failed = index != path.to_index();
                health.failure_rate +=
                    FAILURE_RATE_GAIN * (f32::from(has_failed) - health.failure_rate);
                let rate_max = if index == PeerPath::Direct.to_index() {
                    FAILURE_RATE_MAX
                } else {
                    GATEWAY_FAILURE_RATE_MAX
                };
                if has_failed && health.failure_rate > rate_max {
                    health.demoted_until = now + DEMOTION_DURATION;
                } else if health.failure_rate < FAILURE_RATE_MAX / 2.0 {
                    health.demoted_until = MonotonicTime::ZERO;
                }
            }
        }
    }
}
