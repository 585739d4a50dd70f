//! Incremental backups, and backups from data directories.

use qlease_cluster::Node;

use crate::harness::TestCluster;

#[test]
fn surviving_directories_extend_a_backup_by_the_later_revocations() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.run_for_json("backup create --out first");
    cluster.run_for_json("robot revoke r0 --reason stolen --yes");
    let summary = cluster.run_for_json("backup create --out second --after first");
    assert_eq!(summary["written_decision_count"], 1);
    cluster.run_for_json("robot revoke r1 --reason stolen --yes");
    cluster.wait_until_success("cluster rotate-keys --yes");
    cluster
        .run_command("backup create --out third --data-dir replica-0/data")
        .assert_failure(1, "in use by another process");
    cluster
        .nodes
        .kill_nodes(&Vec::from_iter((0..7).map(Node::Replica)));

    let arguments =
        "backup create --out unconfigured --config missing.toml --data-dir replica-0/data";
    cluster
        .run_command(arguments)
        .assert_failure(1, "pass --trust-bundle FILE");
    let directories = "replica-0/data replica-1/data replica-1/data missing";
    let summary = cluster.run_for_json(&format!(
        "backup create --out whole --data-dir {directories}"
    ));
    assert_eq!(summary["is_complete"], false, "{summary}");
    let output = cluster
        .run_command(&format!(
            "backup create --out third --after second --data-dir {directories} replica-2/data"
        ))
        .assert_success();
    assert!(
        output
            .stdout
            .contains("every acknowledged decision, assuming that none of the 3"),
        "{}",
        output.stdout
    );
    cluster.run_for_json("backup verify whole");
    cluster
        .run_command("backup verify first third")
        .assert_failure(1, "third: a part before this one is missing");

    let cluster = cluster.restore_backup("first second third");
    assert_eq!(cluster.list_ids("--status revoked"), "r0 r1");
    assert_eq!(cluster.list_ids("--status active"), "r2 r3");
}
