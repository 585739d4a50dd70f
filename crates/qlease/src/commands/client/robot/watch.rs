//! `qlease robot watch`, which lets the VDA 5050 bridge follow the log on one set of connections.
//!
//! Each poll prints a line with a JSON array of the robots that new decisions name. The line `null`
//! precedes it if the log has grown. The first line marks the start: no later decision is omitted.
//! The command exits at any error, including a closed standard output.

use std::io::{self, Write};
use std::time::Duration;

use qlease_client::{Client, RobotView, SiteDirectory};
use tokio::time::{MissedTickBehavior, interval};

use crate::commands::client::session::SessionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn watch_robots(client: &Client, arguments: &SessionArguments) -> anyhow::Result<()> {
    let mut sequence = client.get_log_head().await?.sequence;
    print_robots(Some(&[]))?;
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
        let last_sequence = client.get_log_head().await?.sequence;
        let mut robots = Vec::new();
        if last_sequence > sequence {
            print_robots(None)?;
            robots = client
                .list_changed_robots(&mut sites, sequence + 1, last_sequence)
                .await?;
            sequence = last_sequence;
        }
        print_robots(Some(&robots))?;
    }
}

fn print_robots(robots: Option<&[RobotView]>) -> anyhow::Result<()> {
    Ok(writeln!(
        io::stdout(),
        "{}",
        serde_json::to_string(&robots)?
    )?)
}
