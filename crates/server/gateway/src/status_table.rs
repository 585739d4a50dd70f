//! Robots' advisory status reports and addresses. Routine renewals never touch this table.

use std::net::SocketAddr;
use std::time::Duration;

use indexmap::IndexMap;
use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::status::{
    Report, ReportKey, ReportedStatus, RobotStatus, StatusQuery, StatusReply, StatusRequest,
    Welcome,
};
use qlease_core::{Digest, MonotonicTime, RobotId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::catalog::Site;

/// How long the entry of a robot without a grant outlives its last report. Only a robot with a grant
/// gets an entry, so this bounds the table.
const RETENTION_DURATION: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct ReporterSession {
    key_hash: Digest,
    key: ReportKey,
    last_sequence: u64,
}

#[derive(Clone, Copy, Debug)]
struct ReceivedReport {
    arrival_time: MonotonicTime,
    source: SocketAddr,
    status: RobotStatus,
    is_observe_only: bool,
}

#[derive(Debug, Default)]
struct Entry {
    session: Option<ReporterSession>,
    report: Option<ReceivedReport>,
    /// The latest address that started to renew in the robot's name. Anybody can set it.
    renewal_source: Option<SocketAddr>,
}

#[derive(Debug)]
pub(crate) struct StatusTable {
    entries: IndexMap<RobotId, Entry>,
    encapsulation_seed: Digest,
    next_sweep_time: MonotonicTime,
}

impl StatusTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            entries: IndexMap::new(),
            encapsulation_seed: Digest::compute("qlease/status-seed", &seed),
            next_sweep_time: MonotonicTime::ZERO,
        }
    }

    /// Processes a request from the validated address `source`, and returns the reply, if any.
    pub(crate) fn handle_request(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        source: SocketAddr,
        request: StatusRequest,
    ) -> Option<StatusReply> {
        let request_id = request.request_id;
        let receive_report = |report: &Report, is_observe_only| ReceivedReport {
            arrival_time: now,
            source,
            status: report.status,
            is_observe_only,
        };
        match request.query {
            StatusQuery::Hello { robot, public_key } => {
                self.open_session(now, site, request_id, &robot, &public_key)
            }
            StatusQuery::Report { report, tag } => {
                let is_authentic = |key: &ReportKey| key.verify_tag(&report, &tag);
                self.store_report(site, &report, receive_report(&report, false), is_authentic)
                    .is_none()
                    .then_some(StatusReply::UnknownKey { request_id })
            }
            StatusQuery::ObserveOnlyReport { report, tag } => {
                let is_authentic = |key: &ReportKey| key.verify_tag(&report, &tag);
                self.store_report(
                    site,
                    &report.0,
                    receive_report(&report.0, true),
                    is_authentic,
                )
                .is_none()
                .then_some(StatusReply::UnknownKey { request_id })
            }
            StatusQuery::Locate { robot } => {
                let entry = site.get_grant(&robot).and(self.entries.get(&robot));
                let sources = entry.map(|entry| {
                    [
                        entry.report.map(|report| report.source),
                        entry.renewal_source,
                    ]
                });
                let mut addresses: Vec<_> = sources.into_iter().flatten().flatten().collect();
                addresses
                    .iter_mut()
                    .for_each(|address| address.set_ip(address.ip().to_canonical()));
                addresses.dedup();
                Some(StatusReply::Location {
                    request_id,
                    robot,
                    addresses,
                })
            }
        }
    }

    pub(crate) fn record_renewal_source(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
        source: SocketAddr,
    ) {
        if let Some(entry) = self.get_or_create_entry(now, site, robot) {
            entry.renewal_source = Some(source);
        }
    }

    /// Returns the latest report of `robot`, or of every robot.
    pub(crate) fn list_reports(
        &self,
        now: MonotonicTime,
        robot: Option<&RobotId>,
    ) -> Vec<(RobotId, ReportedStatus)> {
        let convert_entry = |(robot, entry): (&RobotId, &Entry)| {
            let ReceivedReport {
                arrival_time,
                status,
                is_observe_only,
                ..
            } = entry.report?;
            let age_ms = now.saturating_duration_since(arrival_time).as_millis() as u64;
            Some((
                robot.clone(),
                ReportedStatus {
                    age_ms,
                    status,
                    is_observe_only,
                },
            ))
        };
        match robot {
            Some(robot) => self
                .entries
                .get_key_value(robot)
                .and_then(convert_entry)
                .into_iter()
                .collect(),
            None => self.entries.iter().filter_map(convert_entry).collect(),
        }
    }

    fn open_session(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        request_id: u32,
        robot: &RobotId,
        public_key: &[u8; 800],
    ) -> Option<StatusReply> {
        let key_hash = compute_robot_key_hash(public_key);
        site.get_grant(robot)
            .filter(|grant| grant.key_hash == key_hash)?;
        // Every hello with one public key yields the same report key, so a replayed hello cannot
        // disturb the robot's session.
        let mut random = ChaCha20Rng::from_seed(
            Digest::compute(
                "qlease/status-encapsulation",
                &(self.encapsulation_seed, key_hash),
            )
            .0,
        );
        let (ciphertext, shared_secret) = EncapsulationKey::new(public_key.into())
            .ok()?
            .encapsulate_with_rng(&mut random);
        let entry = self.get_or_create_entry(now, site, robot)?;
        entry
            .session
            .take_if(|session| session.key_hash != key_hash);
        // Starting at the clock keeps the reports of an evicted session from being replayed.
        let session = entry.session.get_or_insert(ReporterSession {
            key_hash,
            key: ReportKey::new(shared_secret.into()),
            last_sequence: now.as_micros(),
        });
        let welcome = Welcome {
            request_id,
            last_sequence: session.last_sequence,
        };
        Some(StatusReply::Welcome {
            welcome,
            ciphertext: Box::new(ciphertext.into()),
            tag: session.key.compute_tag(&welcome),
        })
    }

    /// Returns `None` if the report is not authentic. A revoked robot keeps its session, so that it
    /// can still say why it is slow. A replaced key does not.
    fn store_report(
        &mut self,
        site: &Site,
        report: &Report,
        received: ReceivedReport,
        is_authentic: impl FnOnce(&ReportKey) -> bool,
    ) -> Option<()> {
        let entry = self.entries.get_mut(&report.robot)?;
        let session = entry.session.as_mut().filter(|session| {
            site.get_grant(&report.robot)
                .is_none_or(|grant| grant.key_hash == session.key_hash)
                && is_authentic(&session.key)
        })?;
        if report.sequence > session.last_sequence {
            session.last_sequence = report.sequence;
            entry.report = Some(received);
        }
        Some(())
    }

    fn get_or_create_entry(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
    ) -> Option<&mut Entry> {
        site.get_grant(robot)?;
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + RETENTION_DURATION;
            self.entries.retain(|robot, entry| {
                site.get_grant(robot).is_some()
                    || entry
                        .report
                        .is_some_and(|report| now < report.arrival_time + RETENTION_DURATION)
            });
        }
        Some(self.entries.entry(robot.clone()).or_default())
    }
}

#[cfg(test)]
mod tests;
