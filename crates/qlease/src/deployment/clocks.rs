//! The configuration of chrony. `journal/cell-clocks.md` has the measurements behind it.
//!
//! The replica hosts of a cell slew toward outside time, or without it toward one of them. While
//! chronyd slews, it serves the time that it aims at, which the replicas reach only hours later. So
//! each host has a second chronyd that serves its system clock, and all other machines follow those.

use std::collections::BTreeSet;

use super::{Cluster, Host};

/// The port on which the replica hosts' first chronyd answers the others.
const PEER_PORT: u16 = 7423;

const CLOCK_SETTINGS: &str = "driftfile /var/lib/chrony/chrony.drift\nrtcsync\n";

/// Without this, sources that differ by a few milliseconds on a LAN have no majority.
const FOLLOWER_SETTINGS: &str = "clockprecision 0.03\n";

/// Limits how fast a false time source can slow the clock on which a lease expires.
const ROBOT_SETTINGS: &str = "maxslewrate 500\nmaxdrift 500\nmakestep 0.05 -1\n";

const SERVER_SETTINGS: &str = "makestep 1 3\n";

/// With `distance 0`, a host is always an orphan to its peers, so they never follow each other in a
/// circle. Hosts that start to slew 100 s apart differ by 10 ms.
const REPLICA_HOST_SETTINGS: &str = "local stratum 10 orphan distance 0
maxslewrate 100
maxdrift 500
allow
";

const SYSTEM_CLOCK_SERVER: &str = "local stratum 10
allow
cmdport 0
bindcmdaddress /
pidfile /run/chrony/qlease-time.pid
";

impl Cluster<'_> {
    pub(super) fn has_own_timescale(&self) -> bool {
        self.table_name.is_some() && !self.time_servers.is_empty()
    }

    /// Returns each file's relative path and text. A host's files belong in `/etc/chrony`.
    pub(super) fn list_clock_files(&self) -> Vec<(String, String)> {
        if self.time_servers.is_empty() {
            return Vec::new();
        }
        let format_client = |poll_max: u8, settings: &str| {
            let sources = if self.has_own_timescale() {
                format_sources(self.list_replica_hosts(), &format!(" maxpoll {poll_max}"))
                    + FOLLOWER_SETTINGS
            } else {
                format_sources(self.time_servers, "")
            };
            sources + CLOCK_SETTINGS + settings
        };
        let mut files = vec![(
            "robots/chrony.conf".into(),
            format_client(7, ROBOT_SETTINGS),
        )];
        let gateway_hosts = self.list_gateways().map(|(_, gateway)| &gateway.host);
        for host in BTreeSet::from_iter(self.list_replica_hosts().chain(gateway_hosts)) {
            let has_replica =
                self.has_own_timescale() && self.list_replica_hosts().any(|other| other == host);
            let host_files = match has_replica {
                true => self.list_replica_host_files(host),
                false => vec![("chrony.conf", format_client(6, SERVER_SETTINGS))],
            };
            let add_directory = |(name, text)| (format!("hosts/{}/chrony/{name}", host.0), text);
            files.extend(host_files.into_iter().map(add_directory));
        }
        files
    }

    /// `deploy/chrony/set-clock` reads the last two files.
    fn list_replica_host_files(&self, host: &Host) -> Vec<(&'static str, String)> {
        let list_peers = || self.list_replica_hosts().filter(move |peer| *peer != host);
        let outside_sources = format_sources(self.time_servers, " maxpoll 6");
        // chronyd keeps an unreachable source until it is older than every sample of the peers.
        let peer_options = format!(" port {PEER_PORT} minpoll 5 maxpoll 5 maxsamples 8");
        let peer_sources = format_sources(list_peers(), &peer_options);
        vec![
            (
                "chrony.conf",
                format!(
                    "{outside_sources}{peer_sources}port {PEER_PORT}\n{CLOCK_SETTINGS}{REPLICA_HOST_SETTINGS}"
                ),
            ),
            ("qlease-time.conf", SYSTEM_CLOCK_SERVER.into()),
            (
                "qlease-cell.conf",
                format_sources(list_peers(), "") + FOLLOWER_SETTINGS,
            ),
            ("qlease-outside.conf", outside_sources),
        ]
    }
}

fn format_sources<'a>(hosts: impl IntoIterator<Item = &'a Host>, options: &str) -> String {
    (hosts.into_iter())
        .map(|Host(host)| format!("server {host} iburst{options}\n"))
        .collect()
}
