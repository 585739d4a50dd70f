//! Tells robots about removed grants, so that the neighbours of a revoked robot renew early.
//!
//! A round sends one hint to every subscribed robot. Each removal appears in two consecutive
//! rounds, which covers a lost datagram or a short roaming gap.
//!
//! In an incident and after a stall every renewal is a download, and the radio has no airtime for
//! hints, so robots with a session get none. Older agents detect an incident by the rate of hints.

use std::time::Duration;

use qlease_core::radio::{GatewayMessage, HINT_INDEX_COUNT_MAX, Hint};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, SiteVersion, codec};

use super::sources::{SourceKey, SourceTable};
use crate::catalog::{Catalog, Site};
use crate::{AddressPair, Outbox};

/// The shortest interval between rounds: longer than a 50 ms roaming gap.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(60);

/// The sustained interval between rounds. A round takes about 6 ms of an access point with 60
/// robots, so an incident spends 2.5% of the airtime on hints.
const ROUND_COST: Duration = Duration::from_millis(250);

/// The burst allowance: both rounds of three revocations go out without further delay.
const BURST_CAPACITY: Duration = ROUND_COST.saturating_mul(5);

/// The most hints for each call, so that a round in a large site alternates with renewals.
const CHUNK_SIZE: usize = 128;

/// Three versions with removals within this time are an incident.
const INCIDENT_DURATION: Duration = Duration::from_millis(1200);

/// A certificate that has not advanced for this long shows a stall.
const STALL_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct HintSender {
    /// Removals up to this version were in at least one round.
    announced_version: SiteVersion,
    /// Removals up to this version were in two rounds.
    repeated_version: SiteVersion,
    /// For each of the last two rounds with new removals, until when it counts towards an incident.
    incident_deadlines: [MonotonicTime; 2],
    /// Robots with a session get no hints before this time.
    suppressed_until: MonotonicTime,
    budget: TokenBucket,
    next_round_time: MonotonicTime,
    datagram: Vec<u8>,
    remaining_recipients: Vec<AddressPair>,
}

impl HintSender {
    /// Suppresses hints until every robot has renewed, if the site has no fresh certificate.
    pub(super) fn detect_stall(&mut self, now: MonotonicTime, catalog: &Catalog) {
        let offer = catalog.get_current_offer(now);
        if !offer.is_ok_and(|offer| now < offer.refresh_time + STALL_DURATION) {
            self.suppressed_until = now + catalog.timing.get_renewal_interval();
        }
    }

    pub(super) fn poll_timeout(&self, site: &Site) -> Option<MonotonicTime> {
        if !self.remaining_recipients.is_empty() {
            return Some(MonotonicTime::ZERO);
        }
        (site.last_removal_version > self.repeated_version).then_some(self.next_round_time)
    }

    pub(super) fn send_due_hints(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        sources: &SourceTable,
        outbox: &mut Outbox,
    ) {
        if self.poll_timeout(site).is_none_or(|timeout| now < timeout) {
            return;
        }
        if self.remaining_recipients.is_empty() {
            self.start_round(now, site, sources);
        }
        let start = self.remaining_recipients.len().saturating_sub(CHUNK_SIZE);
        for recipient in self.remaining_recipients.drain(start..) {
            outbox.write_burst(recipient, |output| output.extend_from_slice(&self.datagram));
        }
    }

    fn start_round(&mut self, now: MonotonicTime, site: &Site, sources: &SourceTable) {
        let site_version = site.last_removal_version;
        let headers = site.headers(self.repeated_version.next()..=site_version);
        let mut removed: Vec<_> = headers
            .flat_map(|header| header.removals.iter())
            .take(HINT_INDEX_COUNT_MAX + 1)
            .collect();
        if removed.len() > HINT_INDEX_COUNT_MAX {
            removed.clear();
        }
        self.datagram = codec::encode(&GatewayMessage::Hint(Hint {
            site_version,
            removed,
        }));
        if site_version > self.announced_version {
            let [older, newer] = self.incident_deadlines;
            self.incident_deadlines = [newer, now + INCIDENT_DURATION];
            if now < older {
                self.suppressed_until = self.suppressed_until.max(now + INCIDENT_DURATION);
            }
        }
        let is_suppressed = now < self.suppressed_until;
        let recipients = sources
            .iter_subscribers(now)
            .filter(|(key, _)| !is_suppressed || matches!(key, SourceKey::Address(_)));
        self.remaining_recipients
            .extend(recipients.map(|(_, address)| address));
        self.repeated_version = std::mem::replace(&mut self.announced_version, site_version);
        if self.remaining_recipients.is_empty() {
            // Whoever subscribes from now on gets this version with its lease.
            self.repeated_version = site_version;
        }
        self.budget.charge_cost(now, ROUND_COST);
        self.next_round_time = self
            .budget
            .get_ready_time(BURST_CAPACITY)
            .max(now + ROUND_INTERVAL_MIN);
    }
}
