//! `qlease lease fetch` and `qlease lease verify`.

use std::time::Duration;

use qlease_clock::read_wall_time;
use qlease_fixtures::TestCluster;

use crate::harness::{self, run_qlease, run_with_timeout};

#[test]
fn r4_verify_accepts_only_an_intact_unexpired_lease() {
    let (directory, cluster) = (tempfile::tempdir().unwrap(), TestCluster::new(1));
    qlease_config::write_trust_bundle(&directory.path().join("bundle"), &cluster.bundle).unwrap();
    let verify_bytes = |bytes: &[u8], site_name: &str| {
        std::fs::write(directory.path().join("lease"), bytes).unwrap();
        run_qlease(
            directory.path(),
            &format!("lease verify lease --trust-bundle bundle --site {site_name}"),
        )
    };
    let create_lease =
        |lifetime_s| cluster.create_lease(read_wall_time() + Duration::from_secs(lifetime_s));
    verify_bytes(&create_lease(600).encode(), "north").assert_failure(1, "correct its clock");
    let mut lease = create_lease(3);
    assert!(
        verify_bytes(&lease.encode(), "north")
            .assert_success()
            .stdout
            .contains("robot-3")
    );
    verify_bytes(&create_lease(3).encode(), "south").assert_failure(1, "not for site");
    verify_bytes(&lease.encode()[..5000], "north").assert_failure(1, "not a lease");
    verify_bytes(b"", "north").assert_failure(1, "empty");
    lease.certificate.entries.pop();
    verify_bytes(&lease.encode(), "north").assert_failure(1, "4 replicas signed");
    let within_drift_allowance =
        cluster.create_lease(read_wall_time() + Duration::from_millis(249));
    verify_bytes(&within_drift_allowance.encode(), "north").assert_failure(1, "expired");
}

#[test]
fn fetch_returns_a_lease_until_the_robot_is_revoked() {
    let cluster = harness::TestCluster::start_without_site();
    let directory = &cluster.directory;
    let run_command =
        |arguments: &str| run_with_timeout(directory.path(), arguments, Duration::from_secs(60));
    run_command("site create north").assert_success();
    run_command(&format!(
        "robot enrol robot-1 --site north --key-hash {} --yes",
        "ab".repeat(32)
    ))
    .assert_success();

    let report = run_command("lease fetch robot-1 --out lease --output json")
        .assert_success()
        .parse_json();
    assert_eq!(report["signers"].as_array().unwrap().len(), 5);
    run_command("lease verify lease").assert_success();
    run_command("lease fetch robot-2 --out other").assert_failure(1, "unenrolled");

    run_command("robot revoke robot-1 --reason test --yes").assert_success();
    run_command("lease fetch robot-1 --out other").assert_failure(1, "revoked");
    std::thread::sleep(
        cluster
            .nodes
            .get_trust_bundle()
            .timing
            .get_revocation_bound(),
    );
    run_command("lease verify lease").assert_failure(1, "expired");
    run_command("lease fetch robot-1 --out other --site north").assert_failure(1, "no grant");
    assert!(!directory.path().join("other").exists());
}
