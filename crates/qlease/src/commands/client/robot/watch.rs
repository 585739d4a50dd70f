//! `qlease robot watch`, which lets the VDA 5050 bridge follow the log on one set of connections.
//!
//! Each poll prints a line with the JSON of [`ChangedRobots`]. The line `null` precedes it if the log
//! has grown. The first line marks the start: no later decision is omitted. During a long read of the
//! log, `"reading"` is a heartbeat, and `{"revoked": [...]}` has the site's revoked robots.
//! The command exits at any error, including a closed standard output.

use std::convert::Infallible;
use std::io::{self, Write};
use std::time::Duration;

use qlease_client::{ChangedRobots, Client, ClientError, RobotView, SiteDirectory};
use qlease_core::{RobotId, SiteId};
use qlease_registry::{RobotFilter, RobotPage, RobotRecord, RobotStatus};
use serde::Serialize;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::commands::client::session::SessionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A page of this size from every replica takes [`FAST_PAGE_DURATION_MAX`] at about 2 Mbit/s.
const FIRST_PAGE_ROBOT_COUNT: usize = 50;
/// A list that ends within this many further robots is too short to starve the read of the log.
const SECOND_PAGE_ROBOT_COUNT: usize = 50;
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
            let get_page = |cursor, limit| client.get_robot_page(&filter, cursor, limit);
            let records = read_pages(get_page).await?;
            let robots = Vec::from_iter(records.iter().map(|(id, record)| RobotView {
                site: Some(site.into()),
                ..SiteDirectory::default().describe_robot(id, record)
            }));
            print_line(&serde_json::json!({ "revoked": robots }))?;
            listed_sequence = sequence;
        }
    }
}

/// Reads a whole list with `get_page(cursor, limit)`. If the first page is slow, the robots after the
/// second page wait for [`LONG_LIST_DELAY`].
async fn read_pages<F: Future<Output = Result<RobotPage, ClientError>>>(
    get_page: impl Fn(Option<RobotId>, usize) -> F,
) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
    let start_time = Instant::now();
    let mut page = get_page(None, FIRST_PAGE_ROBOT_COUNT).await?;
    let is_link_slow = start_time.elapsed() > FAST_PAGE_DURATION_MAX;
    let mut records = page.robots;
    if page.next_cursor.is_some() {
        page = get_page(page.next_cursor, SECOND_PAGE_ROBOT_COUNT).await?;
        records.extend(page.robots);
        if page.next_cursor.is_some() {
            if is_link_slow {
                sleep(LONG_LIST_DELAY).await;
            }
            records.extend(get_page(page.next_cursor, usize::MAX).await?.robots);
        }
    }
    Ok(records)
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

#[cfg(test)]
mod tests {
    use qlease_fixtures::create_robot_id;

    use super::*;

    /// The time that one robot's record needs from every replica at 0.5 Mbit/s.
    const SLOW_RECORD_DURATION: Duration = Duration::from_millis(16);

    /// Returns how much longer `read_pages` takes than the transfer of each record once.
    async fn measure_added_delay(robot_count: u32, record_duration: Duration) -> Duration {
        let record = RobotRecord {
            version: 1,
            status: RobotStatus::Revoked,
            last_sequence: 1,
            enrolment: None,
        };
        let mut robot_ids = Vec::from_iter((0..robot_count).map(create_robot_id));
        robot_ids.sort();
        let expected = Vec::from_iter(robot_ids.into_iter().map(|id| (id, record.clone())));
        let get_page = |cursor: Option<RobotId>, limit| {
            let mut remaining = expected.iter().filter(|(id, _)| Some(id) > cursor.as_ref());
            let robots = Vec::from_iter(remaining.by_ref().take(limit).cloned());
            let next_cursor = remaining
                .next()
                .and(robots.last())
                .map(|(id, _)| id.clone());
            async move {
                sleep(record_duration * robots.len() as u32).await;
                Ok(RobotPage {
                    robots,
                    next_cursor,
                })
            }
        };
        let start_time = Instant::now();
        assert_eq!(read_pages(get_page).await.unwrap(), expected);
        start_time.elapsed() - record_duration * robot_count
    }

    #[tokio::test(start_paused = true)]
    async fn two_pages_are_not_delayed_on_a_slow_link() {
        for robot_count in [0, 50, 55, 100] {
            let delay = measure_added_delay(robot_count, SLOW_RECORD_DURATION).await;
            assert_eq!(delay, Duration::ZERO, "robot_count = {robot_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_list_is_delayed_only_on_a_slow_link() {
        let delay = measure_added_delay(500, SLOW_RECORD_DURATION).await;
        assert_eq!(delay, LONG_LIST_DELAY);
        let delay = measure_added_delay(500, Duration::from_millis(3)).await;
        assert_eq!(delay, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known bug vda5050-import-delays-pause")]
    async fn a_short_third_page_is_not_delayed_on_a_slow_link() {
        let delay = measure_added_delay(105, SLOW_RECORD_DURATION).await;
        assert_eq!(
            delay,
            Duration::ZERO,
            "known bug vda5050-import-delays-pause"
        );
    }
}
