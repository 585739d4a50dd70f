//! Parsing and validation of scenario files.

use std::path::Path;

use qlease_sim::Scenario;
use qlease_sim::scenario::{FaultKind, PairKeys};

const EXAMPLE: &str = r#"
seed = 1
duration_s = 30
network = "warehouse"
sites = [{ name = "north", robot_count = 1400, zone_count = 40 }]
neighbours = { mean_count = 10, mean_contact_s = 4.0, pair_keys = "cached" }
clocks = { robot_offset_ms = [-250, 250] }
faults = [
  { at_s = 2.0, kind = "byzantine", replicas = [1, 4], behaviours = ["equivocate"] },
  { at_s = 9.0, kind = "pause", replicas = [0, 2, 3], duration_s = 3.0 },
  { at_s = 20, kind = "restart_all", duration_s = 1 },
]

[decisions]
rate_per_minute = 50
bursts = [{ at_s = 5.0, duration_s = 5.0, count = 500, site = "north" }]
"#;

fn read_example(line: &str) -> Result<Scenario, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, EXAMPLE).unwrap();
    Scenario::read_file(file.path(), &[line.into()]).map_err(|error| error.to_string())
}

#[test]
fn override_changes_one_key_and_keeps_the_others() {
    let scenario = read_example("neighbours.pair_keys = 'cold'").unwrap();
    assert_eq!(scenario.neighbours.pair_keys, PairKeys::Cold);
    assert_eq!(scenario.clocks.robot_offset_ms, [-250.0, 250.0]);
    let kinds: Vec<_> = scenario.faults.iter().map(|fault| &fault.kind).collect();
    assert!(matches!(
        kinds[..],
        [
            FaultKind::Extension(_),
            FaultKind::Pause { .. },
            FaultKind::RestartAll {}
        ]
    ));
}

#[test]
fn invalid_scenario_is_refused_with_its_cause() {
    for (line, expected) in [
        ("sead = 1", "unknown field `sead`"),
        ("text = ''", "unknown field `text`"),
        ("decisions.rate = 1", "unknown field `rate`"),
        ("robot.speed = 1", "unknown field `speed`"),
        (
            "faults = [{ at_s = 1, kind = 'kill', replica = [1] }]",
            "unknown field `replica`",
        ),
        (
            "faults = [{ at_s = 1, kind = 'restart_all', replicas = [1] }]",
            "unknown field `replicas`",
        ),
        (
            "faults = [{ at_s = 1, kind = 'kill' }]",
            "at least one replica or gateway",
        ),
        (
            "faults = [{ at_s = 1, kind = 'kill', replicas = [7] }]",
            "faults[0].replicas: found 7, expected 0 to 6",
        ),
        (
            "faults = [{ at_s = 31, kind = 'restart_all' }]",
            "faults[0].at_s",
        ),
        (
            "faults = [{ at_s = 1, kind = 'stop_robots', robots.site = 'x' }]",
            "unknown site `x`",
        ),
        (
            "decisions.bursts = [{ at_s = 1, count = 1401 }]",
            "bursts[0].count",
        ),
        ("duration_s = nan", "duration_s: found NaN"),
        ("sites = []", "at least one site"),
        (
            "sites = [{ name = 'a', robot_count = 1 }, { name = 'a', robot_count = 1 }]",
            "duplicate name `a`",
        ),
        (
            "sites = [{ name = 'north', robot_count = 4000000000 }]",
            "sites[0].robot_count",
        ),
        ("clocks.robot_offset_ms = [5, -5]", "robot_offset_ms"),
        ("network = 'wifi'", "wifi"),
        ("timing.lease_duration_ms = 2000", "would lapse"),
    ] {
        let error = read_example(line).expect_err(line);
        assert!(error.contains(expected), "{line}: {error}");
    }
}

fn count_valid_scenarios(directory: &Path) -> usize {
    let paths = directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let count_path = |path: std::path::PathBuf| match path.extension() {
        _ if path.is_dir() => count_valid_scenarios(&path),
        Some(extension) if extension == "toml" => {
            Scenario::read_file(&path, &[]).map(|_| 1).unwrap()
        }
        _ => 0,
    };
    paths.map(count_path).sum()
}

#[test]
fn every_scenario_in_the_repository_is_valid() {
    assert!(
        count_valid_scenarios(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios"))
            >= 5
    );
}
