//! The simulated fleet of `qlease dev`, which runs as its own process.

use std::io::{self, IsTerminal, Write};
use std::num::NonZero;
use std::path::PathBuf;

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

#[derive(clap::Args)]
pub struct FleetArguments {
    config_file: PathBuf,
    robot_count: u32,
    neighbour_count: Option<u8>,
}

/// Runs the robots and prints their figures every second.
#[tokio::main(flavor = "current_thread")]
pub async fn run_command(arguments: &FleetArguments) -> anyhow::Result<()> {
    let mut scenario = create_scenario(arguments.robot_count)?;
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
    let fleet = LiveFleet::start(World::new(scenario)?.into(), &arguments.config_file)?;
    let mut output = io::stdout();
    // A terminal shows one line that is overwritten in place.
    let line_ending = if output.is_terminal() {
        "\x1b[K\r"
    } else {
        "\n"
    };
    loop {
        let figures = fleet.wait_for_figures().await;
        let text = figures.map_or_else(
            || "figures unknown: the robots are not keeping up".into(),
            format_figures,
        );
        write!(output, "{text}{line_ending}")?;
        output.flush()?;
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

/// Divides `robot_count` robots between two sites.
pub fn create_scenario(robot_count: u32) -> anyhow::Result<Scenario> {
    let south_count = robot_count / 3;
    let sites: Vec<_> = [("north", robot_count - south_count), ("south", south_count)]
        .into_iter()
        .filter(|&(_, robot_count)| robot_count > 0)
        .map(|(name, robot_count)| serde_json::json!({ "name": name, "robot_count": robot_count, "zone_count": ZONE_COUNT }))
        .collect();
    Ok(serde_json::from_value(
        serde_json::json!({ "sites": sites }),
    )?)
}
