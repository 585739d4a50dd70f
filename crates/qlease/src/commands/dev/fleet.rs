//! The simulated fleet of `qlease dev`, which runs as its own process.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::num::NonZero;
use std::path::PathBuf;

use futures::future::join_all;
use qlease_sim::scenario::{Layout, Motion};
use qlease_sim::{LiveFigures, LiveFleet, Scenario, World};

use crate::terminal::format_optional;

/// Uses about a tenth of each core.
const DEFAULT_ROBOTS_PER_CORE: u32 = 125;
/// The size of the reference workload.
const DEFAULT_ROBOT_COUNT_MAX: u32 = 4000;
/// Fixed, so that a restart with another fleet size finds the same zones.
pub const ZONE_COUNT: u16 = 8;
pub const LAYOUT: Layout = Layout::Aisles;
/// Robots reverse after about this time. Their routes are computed at the start.
const ROUTE_DURATION_S: f64 = 60.0;

pub const CELLS_DIRECTORY_NAME: &str = "cells";
/// The smallest fleet that has a robot at each site.
const CELLS_ROBOT_COUNT_MIN: u32 = 3;

#[derive(clap::Args)]
pub struct FleetArguments {
    pub directory: PathBuf,
    pub robot_count: u32,
    pub neighbour_count: Option<u8>,
    #[arg(long = "cells")]
    pub has_cells: bool,
}

impl FleetArguments {
    /// Returns the command line that parses to this value.
    pub fn list_words(&self) -> Vec<OsString> {
        let mut words = vec![
            self.directory.clone().into(),
            self.robot_count.to_string().into(),
        ];
        words.extend(self.neighbour_count.map(|count| count.to_string().into()));
        words.extend(self.has_cells.then(|| "--cells".into()));
        words
    }

    /// Divides the robots between two sites, and returns each cluster's directory and scenario.
    pub fn list_clusters(&self) -> anyhow::Result<Vec<(PathBuf, Scenario)>> {
        let south_count = self.robot_count / 3;
        let mut sites = vec![
            ("north", self.robot_count - south_count),
            ("south", south_count),
        ];
        if !self.has_cells {
            sites.retain(|&(_, robot_count)| robot_count > 0);
            return Ok(vec![(self.directory.clone(), create_scenario(&sites)?)]);
        }
        anyhow::ensure!(
            self.robot_count >= CELLS_ROBOT_COUNT_MIN,
            "--robots is {}, expected at least {CELLS_ROBOT_COUNT_MIN} with cells",
            self.robot_count
        );
        let cells_directory = self.directory.join(CELLS_DIRECTORY_NAME);
        (sites.into_iter())
            .map(|site| Ok((cells_directory.join(site.0), create_scenario(&[site])?)))
            .collect()
    }
}

/// Runs the robots and prints their figures every second.
#[tokio::main(flavor = "current_thread")]
pub async fn run_command(arguments: &FleetArguments) -> anyhow::Result<()> {
    let mut fleets = Vec::new();
    for (directory, mut scenario) in arguments.list_clusters()? {
        match arguments.neighbour_count {
            Some(count) => scenario.neighbours.mean_count = count.into(),
            None => {
                scenario.duration_s = ROUTE_DURATION_S;
                scenario.motion = Some(Motion {
                    layout: LAYOUT,
                    is_endless: true,
                    ..Motion::default()
                });
            }
        }
        let config_file = directory.join(super::CONFIG_FILE_NAME);
        fleets.push(LiveFleet::start(
            World::new(scenario)?.into(),
            &config_file,
        )?);
    }
    let mut output = io::stdout();
    // A terminal shows one line that is overwritten in place.
    let line_ending = if output.is_terminal() {
        "\x1b[K\r"
    } else {
        "\n"
    };
    loop {
        let figures = join_all(fleets.iter().map(LiveFleet::wait_for_figures)).await;
        let figures = figures
            .into_iter()
            .reduce(|sum, figures| Some(add_figures(sum?, figures?)));
        let text = figures.flatten().map_or_else(
            || "figures unknown: the robots are not keeping up".into(),
            format_figures,
        );
        write!(output, "{text}{line_ending}")?;
        output.flush()?;
    }
}

/// Combines the figures of two cells. The latency is that of the slower one.
fn add_figures(first: LiveFigures, second: LiveFigures) -> LiveFigures {
    let latencies = [first, second]
        .into_iter()
        .filter_map(|figures| figures.renewal_p99_ms);
    LiveFigures {
        normal_count: first.normal_count + second.normal_count,
        conservative_count: first.conservative_count + second.conservative_count,
        slowed_by_neighbour_count: first.slowed_by_neighbour_count
            + second.slowed_by_neighbour_count,
        renewals_per_s: first.renewals_per_s + second.renewals_per_s,
        peer_checks_per_s: first.peer_checks_per_s + second.peer_checks_per_s,
        renewal_p99_ms: latencies.max_by(|left, right| left.0.total_cmp(&right.0)),
    }
}

fn format_figures(figures: LiveFigures) -> String {
    format!(
        "normal {}  conservative {}  slowed by a neighbour {}  renewals/s {:.0}  checks/s {:.0}  p99 {}",
        figures.normal_count,
        figures.conservative_count,
        figures.slowed_by_neighbour_count,
        figures.renewals_per_s,
        figures.peer_checks_per_s,
        format_optional(figures.renewal_p99_ms)
    )
}

pub fn get_default_robot_count() -> u32 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    (core_count as u32 * DEFAULT_ROBOTS_PER_CORE).min(DEFAULT_ROBOT_COUNT_MAX)
}

/// `sites` has each site's name and robot count.
fn create_scenario(sites: &[(&str, u32)]) -> serde_json::Result<Scenario> {
    let sites: Vec<_> = (sites.iter())
        .map(|(name, robot_count)| serde_json::json!({ "name": name, "robot_count": robot_count, "zone_count": ZONE_COUNT }))
        .collect();
    serde_json::from_value(serde_json::json!({ "sites": sites }))
}
