//! Commands that need no cluster.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use qlease_config::write_trust_bundle;
use qlease_fixtures::TestCluster;

use crate::harness::run_qlease;

#[test]
fn completions_cover_nested_commands() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        run_qlease(directory.path(), "completions bash")
            .assert_success()
            .stdout
            .contains("replace-replica")
    );
}

#[test]
fn validation_names_the_cause_of_each_error() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_qlease(directory, "keygen operator --out-dir .").assert_success();
    write_trust_bundle(&directory.join("bundle.toml"), &TestCluster::new(1).bundle).unwrap();
    let addresses: Vec<_> = (1..=7)
        .map(|port| format!("replica.invalid:{port}"))
        .collect();
    let valid = format!(
        "replica_addresses = {addresses:?}\ntrust_bundle_file = 'bundle.toml'\nkey_file = 'operator.key'\n"
    );
    let validate_text = |text: &str| {
        fs::write(directory.join("operator.toml"), text).unwrap();
        run_qlease(directory, "config validate")
    };
    validate_text(&format!("\u{feff}{}", valid.replace('\n', "\r\n"))).assert_success();
    for (old, new, expected) in [
        (
            "trust_bundle_file",
            "trust_bundle",
            "line 2: unknown field `trust_bundle`",
        ),
        (":7", ":6", "has replica.invalid:6 twice"),
        (":7", "", "is not HOST:PORT"),
        (
            ", \"replica.invalid:7\"",
            "",
            "replica_addresses has 6 entries",
        ),
        ("bundle.toml", "", "setting is empty"),
        ("operator.key", "missing.key", "missing.key: No such file"),
    ] {
        validate_text(&valid.replace(old, new)).assert_failure(1, expected);
    }
    fs::set_permissions(
        directory.join("operator.key"),
        Permissions::from_mode(0o644),
    )
    .unwrap();
    validate_text(&valid).assert_failure(1, "chmod 600");
}
