//! A change affects the robots that the operator meant, or says which ones it missed.

use qlease_cluster::Node;
use serde_json::json;

use crate::harness::TestCluster;

/// Each step starts and ends with four active robots, except the last two.
#[test]
#[ignore = "takes over 10 s"]
fn a_change_succeeds_only_if_it_applies_to_the_robots_that_the_operator_meant() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    check_mistyped_and_excluded_ids(&cluster);
    check_overlapping_revocations(&cluster);
    check_label_changes(&cluster);
    check_label_spellings(&cluster);
    check_exports_as_id_files(&cluster);
    check_output_errors(&cluster);
    check_unsent_revocation(&cluster);
    check_rejections_in_audit_list(&cluster);
    check_retirement(&cluster);
    check_ids_without_digits(&cluster);
}

fn apply_change(cluster: &TestCluster, arguments: &str) -> String {
    let report = cluster.run_for_json(&format!("robot {arguments} --reason test --yes"));
    report["decisions"][0]["digest"].as_str().unwrap().into()
}

#[track_caller]
fn assert_not_applied(cluster: &TestCluster, arguments: &str, expected_text: &str) {
    cluster
        .run_command(&format!("robot {arguments} --reason test --yes"))
        .assert_failure(3, expected_text);
}

fn check_mistyped_and_excluded_ids(cluster: &TestCluster) {
    for arguments in ["r0x --dry-run", "r0x", "r0x, “R1” & r\u{200b}2"] {
        assert_not_applied(
            cluster,
            &format!("revoke {arguments}"),
            "r0x: robot is not enrolled; closest matches: r0",
        );
    }
    assert_not_applied(
        cluster,
        "revoke r0 r3 --label parity=1",
        "r0: another condition excludes",
    );
    assert_eq!(cluster.list_ids("--status revoked"), "r1 r2 r3");
    assert_not_applied(
        cluster,
        "remove-zones r0 r9 --from-zone dock",
        "r9: robot is not enrolled",
    );
    assert_eq!(cluster.list_ids("--site north --zone dock"), "r1 r2 r3");
    apply_change(cluster, "reinstate --site north --all-revocations");
}

fn check_overlapping_revocations(cluster: &TestCluster) {
    let key_digest = apply_change(cluster, "revoke r1");
    let label_digest = apply_change(cluster, "revoke --label parity=1");
    assert_not_applied(cluster, "reinstate --label parity=1", &key_digest);
    assert_eq!(
        cluster.list_ids(&format!("--revoked-by {label_digest}")),
        "r1 r3"
    );
    let explain_robot = || cluster.run_for_json("robot explain r1")["findings"][0].to_string();
    let finding = explain_robot();
    assert!(
        finding.contains(&key_digest) && finding.contains(&label_digest),
        "{finding}"
    );
    for (option, expected_text) in [
        ("--reason test --dry-run", "Selected 1 robot"),
        ("--reason test --yes", "1 reinstated, 1 stays revoked."),
    ] {
        let output = cluster.run_command(&format!(
            "robot reinstate --revoked-by {label_digest} {option}"
        ));
        let output = output.assert_success();
        assert!(output.stdout.contains(expected_text), "{}", output.stdout);
        let note = format!("r1: robot stays revoked by decision {key_digest}");
        assert!(output.stderr.contains(&note), "{}", output.stderr);
    }
    let finding = explain_robot();
    assert!(
        finding.contains(&key_digest) && !finding.contains(&label_digest),
        "{finding}"
    );
    assert_eq!(cluster.list_ids("--status revoked"), "r1");
    apply_change(cluster, "reinstate r1");
}

fn check_label_changes(cluster: &TestCluster) {
    cluster
        .run_command("robot label r0 --remove party --yes")
        .assert_failure(1, r#"key "party"; their keys include ["parity"]"#);
    for (arguments, expected) in [
        (
            "--set model=x2,firmware=2.1",
            json!({ "parity": "0", "model": "x2", "firmware": "2.1" }),
        ),
        (
            "--remove model --set firmware=2.2",
            json!({ "parity": "0", "firmware": "2.2" }),
        ),
        ("--replace --set parity=0", json!({ "parity": "0" })),
    ] {
        apply_change(cluster, &format!("label r0 {arguments}"));
        assert_eq!(cluster.run_for_json("robot list r0")[0]["labels"], expected);
    }
}

/// A quoted value is stored literally.
fn check_label_spellings(cluster: &TestCluster) {
    apply_change(cluster, "label r0 --set model=X-2");
    apply_change(cluster, "label r1 --set model=“X\u{2011}\u{200b}２”");
    apply_change(cluster, "label r2 --set Model=x-2");
    assert_not_applied(
        cluster,
        "revoke --label model=X-2",
        "r2: its labels Model=x-2",
    );
    assert_eq!(cluster.list_ids("--status revoked"), "r0 r1");
    cluster.write_file("ids", "r1 stolen\n");
    assert_not_applied(cluster, "reinstate --ids-from ids", "line 1: \"r1 stolen\"");
    cluster.write_file("ids", "r0\n");
    apply_change(cluster, "reinstate --ids-from ids");
    assert_eq!(cluster.list_ids("--status revoked"), "r1");
    apply_change(cluster, "reinstate r1");
}

fn check_ids_without_digits(cluster: &TestCluster) {
    for (id, key_hash) in [("ada", 10), ("bo", 11)] {
        apply_change(
            cluster,
            &format!("enrol {id} --site north --key-hash {key_hash:064}"),
        );
    }
    cluster.write_file("ids", "r2 ada r3\n");
    assert_eq!(cluster.list_ids("--ids-from ids"), "ada r2 r3");
    cluster.write_file("ids", "ada hit bo\n");
    assert_not_applied(cluster, "revoke --ids-from ids", "you mean: ada bo");
    apply_change(cluster, "revoke ada");
    assert_eq!(cluster.list_ids("--status revoked"), "ada");
}

fn check_exports_as_id_files(cluster: &TestCluster) {
    for text in ["Seen by r1\nid\nr0", "Seen by r1,\nid,site\nr0,north"] {
        cluster.write_file("ids", text);
        assert_not_applied(
            cluster,
            "revoke --ids-from ids --column id --dry-run",
            "line 1: \"Seen by r1\"",
        );
    }
    for command in ["export", "list", "list --output json"] {
        let output = cluster.run_command(&format!("robot {command} --label parity=0"));
        cluster.write_file("ids", &output.assert_success().stdout);
        assert_eq!(cluster.list_ids("--ids-from ids"), "r0 r2", "{command}");
    }
}

fn check_output_errors(cluster: &TestCluster) {
    for (arguments, expected_code, expected_revoked_ids) in [
        ("robot revoke r0 --reason test --yes", 0, "r0"),
        ("robot revoke r9 --reason test --yes", 3, "r0"),
        ("robot reinstate r0 --reason test --yes", 0, ""),
        ("site create south", 0, ""),
        ("keygen operator --out-dir ben", 0, ""),
        ("agent init r7 --site north --dir r7", 0, ""),
        ("backup create --out backup", 0, ""),
        ("robot export", 1, ""),
    ] {
        assert_eq!(
            cluster.run_with_full_output_device(arguments),
            expected_code,
            "{arguments}"
        );
        assert_eq!(cluster.list_ids("--status revoked"), expected_revoked_ids);
    }
}

fn check_unsent_revocation(cluster: &TestCluster) {
    let replicas: Vec<_> = (0..7).map(Node::Replica).collect();
    cluster.nodes.kill_nodes(&replicas);
    let output = cluster.run_command("robot revoke R0 --reason test --yes --timeout 1");
    output.assert_failure(5, "1 change not sent");
    assert!(!output.stderr.contains("Submitted"), "{}", output.stderr);
    // The runbook repeats a resend while its exit code is 4, so an unsent decision must not give 5.
    cluster
        .run_command("decision resend --timeout 1")
        .assert_failure(4, "is unknown");

    cluster.nodes.start_nodes(&replicas).unwrap();
    let digest = cluster.run_for_json("decision pending")[0]["digest"].take();
    cluster
        .run_command(&format!("decision status {}", digest.as_str().unwrap()))
        .assert_failure(4, "not acknowledged");
    let file = cluster.directory.path().join(format!(
        "operator.pending/{}.decision",
        digest.as_str().unwrap()
    ));
    let content = std::fs::read(&file).unwrap();
    cluster.run_for_json("decision resend");
    assert_eq!(cluster.run_for_json("decision pending"), json!([]));
    assert_eq!(cluster.list_ids("--status revoked"), "r0");
    apply_change(cluster, "reinstate r0");
    // An interruption after the commit leaves the file.
    std::fs::write(file, content).unwrap();
    let output = cluster.run_command("decision resend");
    output.assert_failure(3, "since lifted; the robot is now active");
    assert!(!output.stdout.contains("trust ends"), "{}", output.stdout);

    cluster.nodes.kill_nodes(&replicas);
    for reason in ["first", "second"] {
        let arguments = format!("robot revoke r0 --reason {reason} --yes --timeout 1");
        cluster
            .run_command(&arguments)
            .assert_failure(5, "1 change not sent");
    }
    cluster.nodes.start_nodes(&replicas).unwrap();
    apply_change(cluster, "revoke r0");
    apply_change(cluster, "reinstate r0");
    cluster
        .run_command("decision resend")
        .assert_failure(3, "applied `reinstate` to r0");
    assert_eq!(cluster.list_ids("--status revoked"), "");
    let digest = cluster.run_for_json("decision pending")[0]["digest"].take();
    cluster.run_for_json(&format!("decision discard {}", digest.as_str().unwrap()));
    let reports = cluster.run_for_json("decision resend --yes");
    assert_eq!(reports.as_array().unwrap().len(), 1);
    assert_eq!(cluster.list_ids("--status revoked"), "r0");
    let digest = reports[0]["decisions"][0]["digest"].as_str().unwrap();
    cluster.run_for_json(&format!("decision status {digest}"));
    apply_change(cluster, "reinstate r0");
    cluster
        .run_command(&format!("decision status {digest}"))
        .assert_failure(3, "no longer in force");
}

fn check_rejections_in_audit_list(cluster: &TestCluster) {
    cluster.write_file(
        "used.csv",
        &format!(
            "id,site,zones,key_hash\na,north,,{:064}\nb,north,,{:064}",
            0, 1
        ),
    );
    assert_not_applied(cluster, "import used.csv", "cannot be used again");
    let text = cluster.run_command("audit list --limit 1").stdout;
    assert!(text.contains("2 rejected"), "{text}");
}

fn check_retirement(cluster: &TestCluster) {
    for selector in ["--site north", "--search r0", "r0 r1"] {
        assert_not_applied(cluster, &format!("retire {selector}"), "in bulk is refused");
    }
    cluster.write_file(
        "retired.csv",
        "id,site,zones,key_hash,status\nr0,,,,retired",
    );
    cluster
        .run_command("robot import retired.csv --update --yes")
        .assert_failure(1, "retires no active robot");
    apply_change(cluster, "revoke r0 r1");
    apply_change(cluster, "retire --status revoked");
    apply_change(cluster, "release r0");
    apply_change(
        cluster,
        &format!("enrol r0 --site north --key-hash {:064}", 9),
    );
    assert_eq!(cluster.list_ids("--status active"), "r0 r2 r3");
}
