//! `qlease dev` with the operator commands, as the README describes them.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};

use qlease_client::DEFAULT_TIMEOUT;
use qlease_fixtures::wait_until;

use crate::harness::{PROGRAM, acquire_cluster_lock, run_with_timeout};

/// Kills `qlease dev` when a test fails, which also ends its children.
struct DevProcess(Child);

impl Drop for DevProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Starts `qlease dev` and waits until its live figures contain `expected_figures`.
fn start_dev(directory: &Path, expected_figures: &str) -> DevProcess {
    let output_file = directory.join("dev.log");
    let mut command = Command::new(PROGRAM);
    command
        .args(["dev", "--robots", "12", "--data-dir"])
        .arg(directory);
    let dev = DevProcess(
        command
            .stdout(File::create(&output_file).unwrap())
            .spawn()
            .unwrap(),
    );
    wait_until(expected_figures, || {
        fs::read_to_string(&output_file)
            .unwrap()
            .contains(expected_figures)
    });
    dev
}

/// Counts the processes whose command line names `directory`.
fn count_processes(directory: &Path) -> usize {
    let command_lines = fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    command_lines
        .filter(|line| line.contains(directory.to_str().unwrap()))
        .count()
}

#[test]
#[ignore = "takes over 10 s"]
fn p1_revocation_survives_sigkill_of_all_replicas() {
    let _lock = acquire_cluster_lock();
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let run_command = |arguments| run_with_timeout(directory, arguments, DEFAULT_TIMEOUT);
    let dev = start_dev(directory, "normal 12  conservative 0");
    // `dev` itself, seven replicas, four gateways and the fleet.
    assert_eq!(count_processes(directory), 13);
    run_command("dev --data-dir .").assert_failure(1, "in use by another running cluster");
    run_command("lease fetch north-0000 --out robot.lease").assert_success();
    run_command("robot revoke north-0000 --reason test --yes").assert_success();

    // The kernel sends SIGKILL to every child of a killed `dev`.
    drop(dev);
    wait_until("all processes have ended", || {
        count_processes(directory) == 0
    });

    let mut dev = start_dev(directory, "normal 11  conservative 1");
    let robots = run_command("robot list --output json")
        .assert_success()
        .parse_json();
    assert_eq!(
        [&robots[0]["id"], &robots[0]["status"], &robots[1]["status"]],
        ["north-0000", "revoked", "active"]
    );
    run_command("lease fetch north-0000 --out revoked.lease").assert_failure(1, "it is revoked");
    run_command("lease verify robot.lease").assert_failure(1, "expired");
    run_command("lease fetch north-0001 --out robot.lease").assert_success();

    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -TERM {}", dev.0.id())])
            .status()
            .unwrap()
            .success()
    );
    assert!(dev.0.wait().unwrap().success());
    assert_eq!(count_processes(directory), 0);
}

#[test]
#[ignore = "takes over 10 s"]
fn figures_count_the_robots_that_a_revoked_neighbour_slows() {
    let _lock = acquire_cluster_lock();
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let _dev = start_dev(
        directory,
        "normal 12  conservative 0  slowed by a neighbour 0",
    );
    let arguments = "robot revoke north-0000 north-0001 north-0002 --reason test --yes";
    run_with_timeout(directory, arguments, DEFAULT_TIMEOUT).assert_success();
    wait_until("a robot is slowed by a neighbour", || {
        let output = fs::read_to_string(directory.join("dev.log")).unwrap();
        output
            .lines()
            .filter_map(|line| line.split_once("conservative 3  slowed by a neighbour "))
            .any(|(_, figures)| figures.starts_with(|digit| matches!(digit, '1'..='9')))
    });
}
