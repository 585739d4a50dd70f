//! Builds scenarios, runs the binary, and reads its report.

use std::fs;
use std::path::Path;
use std::process::Command;

use toml::{Table, Value};

/// Divides the fleet of every scenario that is read from a file. The default is 1.
const DIVISOR_VARIABLE: &str = "QLEASE_CHAOS_FLEET_DIVISOR";

/// The keys whose values follow the fleet size.
const SCALED_KEYS: [&str; 5] = [
    "robot_count",
    "count",
    "first",
    "after_acknowledgements",
    "decision_count",
];

/// The figures that each run prints.
const PRINTED_KEYS: [&str; 7] = [
    "worst_site_renewal_p99_ms",
    "degraded_percent",
    "decision_ack_max_ms",
    "trust_after_ack_max_ms",
    "assembled_expiry_after_ack_max_ms",
    "recovery_ms",
    "generator/lag_p99_ms",
];

pub(crate) struct Scenario(Table);

pub(crate) struct Report(serde_json::Value);

pub(crate) struct FailedRun {
    pub(crate) stderr: String,
    pub(crate) report: Option<Report>,
}

impl Scenario {
    pub(crate) fn parse(text: &str) -> Self {
        Self(text.parse().unwrap())
    }

    /// Reads `scenarios/NAME.toml`, and merges `overrides` into it as `--set` does.
    pub(crate) fn read_file(name: &str, overrides: &str) -> Self {
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
        let merged = qlease_sim::Scenario::read_file(&path, &[overrides.into()]).unwrap();
        let mut scenario = Self::parse(&merged.text);
        let divisor = std::env::var(DIVISOR_VARIABLE).map_or(1, |text| text.parse().unwrap());
        scenario
            .0
            .iter_mut()
            .for_each(|(key, value)| scale_value(key, value, divisor));
        scenario
    }

    pub(crate) fn run_binary(&self) -> Result<Report, FailedRun> {
        let directory = tempfile::tempdir().unwrap();
        let [scenario_file, report_file] =
            ["scenario.toml", "report.json"].map(|name| directory.path().join(name));
        fs::write(&scenario_file, self.0.to_string()).unwrap();
        let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_qlease-chaos").unwrap());
        let output = command
            .arg("run")
            .arg(scenario_file)
            .arg("--report")
            .arg(&report_file)
            .output()
            .unwrap();
        let report = fs::read(report_file)
            .ok()
            .map(|bytes| Report(serde_json::from_slice(&bytes).unwrap()));
        match report {
            Some(report) if output.status.success() => Ok(report),
            report => Err(FailedRun {
                stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
                report,
            }),
        }
    }

    /// Runs the scenario, and asserts that the checker found no violation.
    pub(crate) fn run_without_violation(&self) -> Report {
        let report = self
            .run_binary()
            .unwrap_or_else(|FailedRun { stderr, report }| {
                panic!(
                    "{stderr}{:#?}",
                    report.as_ref().map(|report| report.get_array("violations"))
                )
            });
        let figures =
            PRINTED_KEYS.map(|key| format!("{key}={:.3}", report.get_number(key).min(1e9)));
        println!(
            "{} {}",
            std::thread::current().name().unwrap_or_default(),
            figures.join(" ")
        );
        report
    }

    /// Also asserts that the result is not vacuous: every fault acted, revoked robots had been
    /// trusted, every decision finished, and every restarted replica recovered.
    pub(crate) fn check_promises(&self) -> Report {
        let report = self.run_without_violation();
        for warning in report.get_array("warnings") {
            assert!(
                warning.to_string().contains("generator fell behind"),
                "{warning}"
            );
        }
        assert!(report.get_number("observed_revocation_count") > 0.0);
        assert!(report.get_number("assembled_certificate_count") > 0.0);
        assert_eq!(report.get_number("unacknowledged_decision_count"), 0.0);
        report
    }
}

impl Report {
    /// Returns the number at `path`, whose parts are separated by slashes.
    pub(crate) fn get_number(&self, path: &str) -> f64 {
        self.find_number(path)
            .unwrap_or_else(|| panic!("the report has no number at {path}"))
    }

    pub(crate) fn find_number(&self, path: &str) -> Option<f64> {
        self.0.pointer(&format!("/{path}"))?.as_f64()
    }

    pub(crate) fn get_text(&self, key: &str) -> &str {
        self.0[key].as_str().unwrap()
    }

    /// Asserts that the scenario that ran has every value of the TOML text `conditions`.
    #[track_caller]
    pub(crate) fn assert_conditions(&self, conditions: &str) {
        let expected = serde_json::to_value(conditions.parse::<Table>().unwrap()).unwrap();
        let scenario = &self.0["scenario"];
        assert!(
            contains_value(scenario, &expected),
            "{scenario} lacks {expected}"
        );
    }

    pub(crate) fn get_array(&self, key: &str) -> &[serde_json::Value] {
        self.0[key].as_array().unwrap()
    }

    /// Returns the timeline's values of `key` from `start_s` on.
    pub(crate) fn get_series(&self, key: &str, start_s: f64) -> Vec<f64> {
        let points = self
            .get_array("timeline")
            .iter()
            .filter(|point| point["at_s"].as_f64() >= Some(start_s));
        points.filter_map(|point| point[key].as_f64()).collect()
    }

    #[track_caller]
    pub(crate) fn assert_at_most(&self, path: &str, limit: f64) {
        let (value, seed) = (self.get_number(path), self.get_number("seed"));
        assert!(
            value <= limit,
            "{path} is {value:e} with seed {seed}, expected at most {limit}"
        );
    }

    #[track_caller]
    pub(crate) fn assert_at_least(&self, path: &str, limit: f64) {
        let (value, seed) = (self.get_number(path), self.get_number("seed"));
        assert!(
            value >= limit,
            "{path} is {value:e} with seed {seed}, expected at least {limit}"
        );
    }
}

fn contains_value(actual: &serde_json::Value, expected: &serde_json::Value) -> bool {
    use serde_json::Value::{Array, Number, Object};
    match (actual, expected) {
        (_, Object(entries)) => entries
            .iter()
            .all(|(key, value)| contains_value(&actual[key], value)),
        (Array(items), Array(values)) => values
            .iter()
            .all(|value| items.iter().any(|item| contains_value(item, value))),
        (Number(number), Number(value)) => number.as_f64() == value.as_f64(),
        _ => actual == expected,
    }
}

fn scale_value(key: &str, value: &mut Value, divisor: i64) {
    match value {
        Value::Integer(number) if SCALED_KEYS.contains(&key) => {
            *number = (*number + divisor - 1) / divisor
        }
        Value::Array(items) => items
            .iter_mut()
            .for_each(|item| scale_value(key, item, divisor)),
        Value::Table(table) => table
            .iter_mut()
            .for_each(|(key, item)| scale_value(key, item, divisor)),
        _ => {}
    }
}
