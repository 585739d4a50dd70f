//! Robots' advisory status reports and addresses. Routine renewals never touch this table.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use indexmap::IndexMap;
use parking_lot::Mutex;
use qlease_core::status::{
    Report, ReportKey, ReportedStatus, RobotStatus, StatusQuery, StatusReply,
};
use qlease_core::{MonotonicTime, RobotId};

use crate::catalog::Site;
use crate::contact_history::ContactHistory;
use crate::responder::DiscoveryState;
use crate::sessions::{RETENTION_DURATION, Sender, SessionTable};

/// How long after its last report or first renewal an agent without sessions counts as present.
const SESSIONLESS_AGENT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
struct ReceivedReport {
    arrival_time: MonotonicTime,
    source: SocketAddr,
    status: RobotStatus,
    is_observe_only: bool,
}

#[derive(Debug, Default)]
struct Entry {
    report: Option<ReceivedReport>,
    /// The latest address that started to renew in the robot's name. Anybody can set it.
    renewal_source: Option<SocketAddr>,
}

#[derive(Debug)]
pub(crate) struct StatusTable {
    pub(crate) discovery: DiscoveryState,
    pub(crate) contact_history: Arc<ContactHistory>,
    entries: IndexMap<RobotId, Entry>,
    sessions: Arc<Mutex<SessionTable>>,
    /// When each robot that may run an agent without sessions last showed that.
    sessionless_agents: IndexMap<RobotId, MonotonicTime>,
    next_sweep_time: MonotonicTime,
}

impl StatusTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            discovery: DiscoveryState::default(),
            contact_history: Arc::default(),
            entries: IndexMap::new(),
            sessions: Arc::new(SessionTable::new(seed).into()),
            sessionless_agents: IndexMap::new(),
            next_sweep_time: MonotonicTime::ZERO,
        }
    }

    pub(crate) fn get_sessions(&self) -> Arc<Mutex<SessionTable>> {
        self.sessions.clone()
    }

    /// Processes `query` from `source`, and returns the reply, if any. `sender` is present if the
    /// query came in a session.
    pub(crate) fn handle_query(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        source: SocketAddr,
        sender: Option<&Sender>,
        request_id: u32,
        query: StatusQuery,
    ) -> Option<StatusReply> {
        let receive_report = |report: &Report, is_observe_only| ReceivedReport {
            arrival_time: now,
            source,
            status: report.status,
            is_observe_only,
        };
        match query {
            StatusQuery::Hello { robot, public_key } => {
                self.sessions
                    .lock()
                    .open_session(now, site, request_id, &robot, &public_key)
            }
            StatusQuery::Report { report, tag } => {
                let is_authentic = |key: &ReportKey| key.verify_tag(&report, &tag);
                let result =
                    self.store_report(site, &report, receive_report(&report, false), is_authentic);
                if result == Some(true) && sender.is_none() {
                    self.sessionless_agents.insert(report.robot, now);
                }
                result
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
                let is_permitted = match sender {
                    Some(sender) => sender.has_grant,
                    None => self.has_sessionless_agent(now, site),
                };
                let addresses = if is_permitted && site.get_grant(&robot).is_some() {
                    self.list_addresses(now, site, &robot)
                } else {
                    Vec::new()
                };
                Some(StatusReply::Location {
                    request_id,
                    robot,
                    addresses,
                })
            }
        }
    }

    /// Notes that `source` started to renew in the name of `robot` without a session.
    pub(crate) fn record_renewal_source(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
        source: SocketAddr,
    ) {
        let datagram = self.sessions.lock().find_recent_datagram(now, site, robot);
        if site.get_grant(robot).is_some()
            && datagram.is_none_or(|(_, address)| address.remote.ip() == source.ip())
        {
            self.get_or_create_entry(now, site, robot).renewal_source = Some(source);
            self.sessionless_agents.insert(robot.clone(), now);
        }
    }

    /// Returns the latest report of `robot`, or of every robot.
    pub(crate) fn list_reports(
        &self,
        now: MonotonicTime,
        robot: Option<&RobotId>,
    ) -> Vec<(RobotId, ReportedStatus)> {
        let cloned_robots = self.sessions.lock().list_cloned_robots(now);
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
                    is_key_cloned: cloned_robots.contains(robot),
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

    /// Returns whether some robot runs an agent without sessions. The lookups of such an agent look
    /// like a stranger's, so all lookups are answered while one is present.
    fn has_sessionless_agent(&mut self, now: MonotonicTime, site: &Site) -> bool {
        let mut sessions = self.sessions.lock();
        while let Some((robot, &time)) = self.sessionless_agents.last() {
            let datagram = sessions.find_recent_datagram(now, site, robot);
            if now < time + SESSIONLESS_AGENT_LIFETIME
                && site.get_grant(robot).is_some()
                && datagram.is_none_or(|(arrival_time, _)| arrival_time < time)
            {
                return true;
            }
            self.sessionless_agents.pop();
        }
        false
    }

    /// Lists the latest authenticated address of `robot`, and then the latest unauthenticated one.
    fn list_addresses(&self, now: MonotonicTime, site: &Site, robot: &RobotId) -> Vec<SocketAddr> {
        let entry = self.entries.get(robot);
        let datagram = self.sessions.lock().find_recent_datagram(now, site, robot);
        let sources = [
            datagram
                .map(|(_, address)| address.remote)
                .or_else(|| Some(entry?.report?.source)),
            entry.and_then(|entry| entry.renewal_source),
        ];
        let mut addresses = Vec::from_iter(sources.into_iter().flatten());
        for address in &mut addresses {
            address.set_ip(address.ip().to_canonical());
        }
        addresses.dedup();
        addresses
    }

    /// Returns whether the report is new, or `None` if it is not authentic.
    fn store_report(
        &mut self,
        site: &Site,
        report: &Report,
        received: ReceivedReport,
        is_authentic: impl FnOnce(&ReportKey) -> bool,
    ) -> Option<bool> {
        let (now, robot) = (received.arrival_time, &report.robot);
        let is_new = self.sessions.lock().authenticate_report(
            now,
            site,
            robot,
            report.sequence,
            is_authentic,
        )?;
        if is_new {
            self.get_or_create_entry(now, site, robot).report = Some(received);
        }
        Some(is_new)
    }

    /// Only a robot with a grant or a session gets an entry, which bounds the table.
    fn get_or_create_entry(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
    ) -> &mut Entry {
        if now >= self.next_sweep_time {
            self.next_sweep_time = now + RETENTION_DURATION;
            self.entries.retain(|robot, entry| {
                site.get_grant(robot).is_some()
                    || entry
                        .report
                        .is_some_and(|report| now < report.arrival_time + RETENTION_DURATION)
            });
            self.sessionless_agents
                .retain(|_, time| now < *time + SESSIONLESS_AGENT_LIFETIME);
        }
        self.entries.entry(robot.clone()).or_default()
    }
}

#[cfg(test)]
mod tests;
