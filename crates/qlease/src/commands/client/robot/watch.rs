//! `qlease robot watch`, which lets the VDA 5050 bridge follow the log on one set of connections.
//!
//! Each poll prints a line with the JSON of [`ChangedRobots`]. The line `null` precedes it if the log
//! has grown. The first line marks the start: no later decision is omitted. During a long read of the
//! log, `"reading"` is a heartbeat, and `{"revoked": [...]}` has the site's revoked robots.
//! The command exits at any error, including a closed standard output.

use std::convert::Infallible;
use std::io::{self, Write};
use std::time::Duration;

use qlease_client::{ChangedRobots, Client, RobotView, SiteDirectory};
use qlease_core::SiteId;
use qlease_registry::{RobotFilter, RobotStatus};
use serde::Serialize;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::commands::client::session::SessionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A page of this size from every replica takes [`FAST_PAGE_DURATION_MAX`] at about 2 Mbit/s.
const FIRST_PAGE_ROBOT_COUNT: usize = 50;
const FAST_PAGE_DURATION_MAX: Duration = Duration::from_millis(200);
/// On a slower link, a longer list would starve the read of the log, which gets this long to finish.
const LONG_LIST_DELAY: Duration = Duration::from_secs(8);
const NO_CHANGES: ChangedRobots = ChangedRobots::Records(Vec::new());

pub async fn watch_robots(
    client: &Client,
    site: &str,
    arguments: &SessionArguments,
) -> anyhow::Result<()> {
    let mut sequence = client.get_replicated_log_head().await?.sequence;
    print_line(&NO_CHANGES)?;
    let site_id = SiteId::from_name(site);
    let mut sites = SiteDirectory::default();
    let mut polls = interval(POLL_INTERVAL);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        polls.tick().await;
        // The former cluster can still answer after a recovery.
        let cluster_id = arguments.load_config()?.read_newest_trust_bundle()?.cluster;
        anyhow::ensure!(
            cluster_id == client.get_trust_bundle().cluster,
            "the configuration has changed to another cluster ID"
        );
        let head = client.get_replicated_log_head().await?;
        let mut robots = NO_CHANGES;
        if head.sequence > sequence {
            print_line(&())?;
            robots = tokio::select! {
                robots = client.list_changed_robots(&mut sites, site_id, sequence + 1, head) => robots?,
                Err(error) = report_revoked_robots(client, site) => return Err(error),
                Err(error) = print_heartbeats() => return Err(error),
            };
            sequence = head.sequence;
        }
        print_line(&robots)?;
    }
}

/// Lists the site's revoked robots after each new decision, so that they do not wait for a long read.
async fn report_revoked_robots(client: &Client, site: &str) -> anyhow::Result<Infallible> {
    let filter = RobotFilter {
        site_id: Some(SiteId::from_name(site)),
        status: Some(RobotStatus::Revoked),
        ..RobotFilter::default()
    };
    let mut listed_sequence = 0;
    loop {
        sleep(POLL_INTERVAL).await;
        let sequence = client.get_replicated_log_head().await?.sequence;
        if sequence > listed_sequence {
            let start_time = Instant::now();
            let page = client
                .get_robot_page(&filter, None, FIRST_PAGE_ROBOT_COUNT)
                .await?;
            let mut records = page.robots;
            if page.next_cursor.is_some() {
                if start_time.elapsed() > FAST_PAGE_DURATION_MAX {
                    sleep(LONG_LIST_DELAY).await;
                }
                records = client.list_robots(&filter).await?;
            }
            let robots = Vec::from_iter(records.iter().map(|(id, record)| RobotView {
                site: Some(site.into()),
                ..SiteDirectory::default().describe_robot(id, record)
            }));
            print_line(&serde_json::json!({ "revoked": robots }))?;
            listed_sequence = sequence;
        }
    }
}

/// Keeps the bridge from starting commands, whose handshakes would starve the read on a full link.
async fn print_heartbeats() -> anyhow::Result<Infallible> {
    loop {
        sleep(POLL_INTERVAL).await;
        print_line(&"reading")?;
    }
}

fn print_line(value: &impl Serialize) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(value)?)?)
}
