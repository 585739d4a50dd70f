//! `qlease robot former-sites`, which lets the VDA 5050 bridge skip other sites' retirements.
//!
//! Prints a line with the JSON array `[ID, VERSION, SITES]` for each retired or released ID, the most
//! recently changed first. `SITES` lists the sites since its last enrolment.

use std::cmp::Reverse;
use std::io::{self, Write};

use qlease_client::Client;
use qlease_core::RobotId;
use qlease_registry::{RobotFilter, RobotStatus};

pub async fn print_former_sites(
    client: &Client,
    include_revoked: bool,
    robot_id: Option<RobotId>,
) -> anyhow::Result<()> {
    let sites = client.get_full_site_directory().await?;
    let mut robots = Vec::new();
    if let Some(robot_id) = robot_id {
        let record = client.get_robot(&robot_id).await?;
        robots.push((robot_id, record));
    } else {
        let statuses = [RobotStatus::Retired, RobotStatus::Unenrolled].into_iter();
        for status in statuses.chain(include_revoked.then_some(RobotStatus::Revoked)) {
            let filter = RobotFilter {
                status: Some(status),
                ..RobotFilter::default()
            };
            robots.extend(client.list_robots(&filter).await?);
        }
    }
    robots.sort_by_key(|(_, record)| Reverse(record.last_sequence));
    let mut decisions =
        robots.chunk_by(|(_, left), (_, right)| left.last_sequence == right.last_sequence);
    // A batch shares its log reads. Doubling prints the newest early, and rereads an import rarely.
    let mut decision_count = 1;
    loop {
        let batch = Vec::from_iter(decisions.by_ref().take(decision_count).flatten());
        if batch.is_empty() {
            return Ok(());
        }
        let cursors = batch.iter().map(|(id, record)| (id, record.last_sequence));
        let site_ids = client.find_former_sites(cursors.collect()).await?;
        for (id, record) in batch {
            let former_ids = site_ids.get(id).into_iter().flatten();
            let names = Vec::from_iter(former_ids.map(|&site_id| sites.get_site_name(site_id)));
            let line = serde_json::to_string(&(id, record.version, names))?;
            writeln!(io::stdout(), "{line}")?;
        }
        decision_count *= 2;
    }
}
