//! Decides each feed's route, standby and filter from the estimates alone (`journal/feed-policy.md`).

use std::cmp::Reverse;
use std::time::Duration;

use qlease_core::feed::datagram::{AddressTicket, DatagramRoute, FeedToken};
use qlease_core::feed::{FeedFilter, FeedSettings};
use qlease_core::{MonotonicTime, SiteVersion};

use super::uplink::{PathEstimate, UplinkLevel};

/// A feed that lags by more versions than this omits those that the gateway has.
const VERSION_LAG_MAX: u64 = 4;

/// One replica's signed time for two gateways fills 2 Mbit/s for up to 20 ms, so this spacing builds no queue.
const TIME_REQUEST_SPACING: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug)]
pub(super) struct SiteStatus {
    pub(super) level: UplinkLevel,
    pub(super) quorum_size: usize,
    pub(super) version: SiteVersion,
    /// The version for whose grants leases have long waited. Its chain values would only slow the download.
    pub(super) downloading_version: Option<SiteVersion>,
    /// Whether no active feed has recently kept the lease behind.
    pub(super) permits_standby: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FeedStatus {
    /// What the replica was last asked for.
    pub(super) settings: FeedSettings,
    pub(super) path: PathEstimate,
    /// The proof that datagrams arrive, while they do.
    pub(super) address: Option<(FeedToken, AddressTicket)>,
    /// Whether the path has recently dropped all large datagrams.
    pub(super) drops_fragments: bool,
    /// The version of its last update.
    pub(super) sent_version: SiteVersion,
    /// Whether it is disconnected, or its attestation is behind those of f + 1 others.
    pub(super) is_lagging: bool,
    /// When it last ended a standby by lagging.
    pub(super) lagged_at: Option<MonotonicTime>,
}

/// Returns the settings of each of `feeds`.
///
/// A faulty replica can join the active quorum of a thin uplink and then stop. The standby then pauses,
/// and that replica is the first choice for the next.
pub(super) fn decide_settings(site: SiteStatus, feeds: &[FeedStatus]) -> Vec<FeedSettings> {
    let has_standby = site.level >= UplinkLevel::Thin && site.permits_standby;
    let mut active =
        Vec::from_iter((0..feeds.len()).filter(|&index| !feeds[index].settings.is_standby()));
    active.sort_by_key(|&index| {
        let feed = &feeds[index];
        (feed.is_lagging, feed.lagged_at, feed.path.offset_min_us)
    });
    let spare_indexes = match active.split_at_checked(site.quorum_size) {
        Some(([.., last], spare)) if !feeds[*last].is_lagging => spare,
        _ => &[],
    };
    let settings = feeds.iter().enumerate().map(|(index, feed)| {
        let route = feed.address.map(|(token, ticket)| DatagramRoute {
            token,
            ticket,
            includes_attestations: (feed.path.is_lossy || !feed.path.is_short())
                && !feed.drops_fragments,
            is_standby: has_standby
                && (feed.settings.is_standby() || spare_indexes.contains(&index)),
        });
        let version_min = feed.settings.filter.version_min.min(site.version);
        let lag = site
            .version
            .0
            .saturating_sub(feed.sent_version.max(version_min).0);
        let filter = FeedFilter {
            version_min: match site.downloading_version {
                Some(version) => version.next(),
                None if lag > VERSION_LAG_MAX => site.version,
                None => version_min,
            },
            is_throttled: site.level == UplinkLevel::Congested,
            omits_large_updates: site.level >= UplinkLevel::Thin,
        };
        FeedSettings { route, filter }
    });
    settings.collect()
}

/// Returns when each of `feeds` is asked to sign a time batch. On a thin uplink the farthest is first, and
/// a standby feed only follows once the active quorum has had time to answer.
pub(super) fn decide_time_delays(level: UplinkLevel, feeds: &[FeedStatus]) -> Vec<Duration> {
    let spacing = TIME_REQUEST_SPACING * u32::from(level >= UplinkLevel::Thin);
    let compute_rank = |index: usize| {
        let feed = &feeds[index];
        (
            feed.settings.is_standby(),
            Reverse(feed.path.offset_min_us),
            index,
        )
    };
    let delays = (0..feeds.len()).map(|index| {
        let earlier = (0..feeds.len()).filter(|&other| compute_rank(other) < compute_rank(index));
        spacing * (earlier.count() as u32 + 4 * u32::from(feeds[index].settings.is_standby()))
    });
    delays.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a feed, nearest first: on UDP (`u`), standby (`s`) or TCP (`t`), and in upper
    /// case if it lags.
    fn decide_states(level: UplinkLevel, permits_standby: bool, states: &str) -> String {
        let ticket = AddressTicket {
            address: ([127, 0, 0, 1], 1).into(),
            tag: [0; 32],
        };
        let feeds = (0..).zip(states.chars()).map(|(offset_us, state)| {
            let mut feed = FeedStatus {
                address: (!state.eq_ignore_ascii_case(&'t')).then_some(([0; 8], ticket)),
                is_lagging: state.is_uppercase(),
                ..FeedStatus::default()
            };
            feed.path.offset_min_us = Some(offset_us);
            feed.settings.route = feed.address.map(|(token, ticket)| DatagramRoute {
                token,
                ticket,
                includes_attestations: false,
                is_standby: state.eq_ignore_ascii_case(&'s'),
            });
            feed
        });
        let site = SiteStatus {
            level,
            quorum_size: 5,
            version: SiteVersion(1),
            downloading_version: None,
            permits_standby,
        };
        let settings = decide_settings(site, &Vec::from_iter(feeds));
        String::from_iter(settings.iter().map(|settings| match settings.route {
            None => 't',
            Some(route) if route.is_standby => 's',
            Some(_) => 'u',
        }))
    }

    #[test]
    fn standby_leaves_a_fresh_quorum_active() {
        use UplinkLevel::{Congested, Thin, Wide};
        for (level, permits_standby, states, expected) in [
            (Wide, true, "uuuuuss", "uuuuuuu"),
            (Thin, true, "uuuuuuu", "uuuuuss"),
            (Congested, true, "Uuuuuuu", "suuuuus"),
            (Thin, true, "UUUuuuu", "uuuuuuu"),
            (Thin, true, "uuuuutu", "uuuuuts"),
            (Thin, true, "TTuuuuu", "ttuuuuu"),
            // A short lag changes nothing, and a long one pauses the standby.
            (Thin, true, "UuuuuSS", "uuuuuss"),
            (Thin, false, "UuuuuSS", "uuuuuuu"),
        ] {
            assert_eq!(
                decide_states(level, permits_standby, states),
                expected,
                "{level:?} {states}"
            );
        }
    }
}
