//! The deployment file, and the repetition of `keygen` and `init`. `.ci/check-playbook` runs the playbook.

use std::fs;
use std::path::Path;

use qlease_config::{ConfigFile, GatewayConfig, OperatorConfig, ReplicaConfig};
use qlease_core::ReplicaId;
use qlease_replica::keys::{FileKeyStore, KeyStore};
use serde_json::{Value, json};

use crate::harness::{CommandOutput, run_qlease};

const EXAMPLE: &str = include_str!("../../../../deploy/deployment.toml");
const INIT_CLUSTER: &str = "init cluster --replica 0/replica.pub 1/replica.pub 2/replica.pub 3/replica.pub --admin ana=operator.pub --out-dir .";
const INIT_REPLICA: &str = "init replica --config replica.toml --genesis genesis.bin";

fn generate_files(directory: &Path, text: &str) -> CommandOutput {
    fs::write(directory.join("deployment.toml"), text).unwrap();
    run_qlease(directory, "config generate deployment.toml --out-dir fleet")
}

#[test]
fn example_yields_every_configuration() {
    let directory = tempfile::tempdir().unwrap();
    let text = format!(
        "\u{feff}{}",
        EXAMPLE
            .replace('\n', "\r\n")
            .replace("south-b", "SOUTH-B")
            .replace("east-a.example", "fd00::5")
    );
    assert_eq!(
        generate_files(directory.path(), &text)
            .assert_success()
            .stderr,
        ""
    );
    let fleet = directory.path().join("fleet");
    assert_eq!(fs::read_dir(fleet.join("hosts")).unwrap().count(), 7 + 12);
    let replica = ReplicaConfig::load(&fleet.join("hosts/replica-3.example/replica.toml")).unwrap();
    assert_eq!(replica.id, ReplicaId(3));
    assert_eq!(
        replica.replica_addresses[3].as_str(),
        "replica-3.example:7400"
    );
    let gateway = GatewayConfig::load(&fleet.join("hosts/south-b.example/gateway.toml")).unwrap();
    assert_eq!(gateway.site, "south");
    let gateway = GatewayConfig::load(&fleet.join("hosts/fd00::5/gateway.toml")).unwrap();
    assert_eq!(gateway.listen_address.to_string(), "[::]:7500");
    let operator = OperatorConfig::load(&fleet.join("operator.toml")).unwrap();
    assert_eq!(
        operator.gateways["south"][1].as_str(),
        "south-b.example:7500"
    );
    let targets: Value =
        serde_json::from_slice(&fs::read(fleet.join("prometheus/gateways.json")).unwrap()).unwrap();
    assert_eq!(
        targets[1],
        json!({ "targets": ["south-a.example:7501", "south-b.example:7501"], "labels": { "site": "south" } })
    );
}

#[test]
fn invalid_deployment_is_explained_and_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for (old, new, expected) in [
        (
            "format_version = 1",
            "format_version = 2",
            "unsupported format_version 2",
        ),
        ("zones =", "zone =", "unknown field `zone`"),
        ("{ host = \"replica-6", "# ", "replicas has 6 entries"),
        ("replica-6", "Replica-5", "more than one replica"),
        ("south-a", "north-a", "more than one gateway"),
        ("south-a.example", "south-a:7500", "without a port"),
        ("south-a.example", "../a", "host is \"../a\""),
        ("south-a.example\"", "a\", port = 65535", "is 65535"),
        (
            "south-a.example\"",
            "replica-0.example\", port = 7401",
            "port 7401 twice",
        ),
        (
            "name = \"south",
            "name = \"North",
            "site \"North\" is listed twice",
        ),
        ("\"aisle\"", "\"{{ aisle }}\"", "site north: zone"),
        ("threshold = 1", "threshold = 3", "approval_threshold is 3"),
        ("south-a.example", "0.0.0.0", "can reach"),
        ("south-a.example", "127.0.0.1", "can reach"),
        ("south-a.example", "10.0.0.256", "can reach"),
        ("south-a.example", "fe80::1", "can reach"),
        ("south-a.example", "south..example", "can reach"),
        (
            "threshold = 1",
            "threshold = 1\nlisten_ip = '10.0.0.1'",
            "does not cover host",
        ),
    ] {
        generate_files(directory.path(), &EXAMPLE.replace(old, new)).assert_failure(1, expected);
        assert!(!directory.path().join("fleet").exists());
    }
}

#[test]
fn unsafe_placement_causes_a_warning() {
    let directory = tempfile::tempdir().unwrap();
    let mut text = EXAMPLE.to_owned();
    for (old, new, expected) in [
        (
            "domain = \"office",
            "domain = \"North ",
            "\"north\" has 2 replicas",
        ),
        (
            "domain = \"south",
            "domain = \"north",
            "breaks the safety promises",
        ),
        ("threshold = 1", "threshold = 2", "one lost key"),
        (
            ", { host = \"east-b.example\" }",
            "",
            "site east has 1 gateway",
        ),
    ] {
        text = text.replace(old, new);
        let output = generate_files(directory.path(), &text).assert_success();
        assert!(output.stderr.contains(expected), "{}", output.stderr);
    }
}

fn create_cluster_files(directory: &Path) {
    for index in 0..4 {
        run_qlease(directory, &format!("keygen replica --out-dir {index}")).assert_success();
    }
    for arguments in [
        "keygen operator --out-dir .",
        "keygen gateway --site north --name a --out-dir .",
        INIT_CLUSTER,
    ] {
        run_qlease(directory, arguments).assert_success();
    }
    let config = "id = 0
        listen_address = '127.0.0.1:0'
        replica_addresses = ['a.invalid:1', 'b.invalid:1', 'c.invalid:1', 'd.invalid:1']
        data_directory = 'data'
        trust_bundle_file = 'trust-bundle.toml'
        identity_key_file = '0/identity.key'
        attestation_key_file = '0/attestation.key'";
    fs::write(directory.join("replica.toml"), config).unwrap();
}

#[test]
fn repetition_keeps_keys_and_completes_an_interrupted_run() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    create_cluster_files(directory);
    let public_files = [
        "0/replica.pub",
        "operator.pub",
        "gateway.pub",
        "trust-bundle.toml",
    ];
    let read_public_files = || public_files.map(|name| fs::read(directory.join(name)).unwrap());
    let expected = read_public_files();
    create_cluster_files(directory);
    assert_eq!(read_public_files(), expected);
    for name in public_files.into_iter().chain(["1/attestation.key"]) {
        fs::remove_file(directory.join(name)).unwrap();
    }
    create_cluster_files(directory);
    assert_eq!(read_public_files(), expected);
    assert!(!directory.join("1/attestation.key").exists());

    run_qlease(
        directory,
        "keygen gateway --site south --name a --out-dir .",
    )
    .assert_failure(1, "of site north");
    run_qlease(directory, &INIT_CLUSTER.replace("ana", "ben")).assert_failure(1, "other arguments");
    fs::remove_file(directory.join("genesis.bin")).unwrap();
    run_qlease(directory, INIT_CLUSTER).assert_failure(1, "not overwritten");
}

#[test]
fn emptied_disk_is_never_initialized_again() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let data_directory = directory.join("data");
    let initialize_replica = || {
        run_qlease(directory, INIT_REPLICA).assert_success();
        data_directory.exists()
    };
    create_cluster_files(directory);
    assert!(initialize_replica());
    assert!(initialize_replica());
    // A run that is interrupted after the data leaves no marker.
    fs::remove_file(directory.join("0/attestation.initialized")).unwrap();
    assert!(initialize_replica());
    fs::remove_dir_all(&data_directory).unwrap();
    assert!(!initialize_replica());

    // A replica of version 0.1 has its next attestation key, and no marker.
    fs::remove_file(directory.join("0/attestation.initialized")).unwrap();
    let mut key_store = FileKeyStore::open(&directory.join("0/attestation.key")).unwrap();
    key_store.generate_key(Default::default()).unwrap();
    assert!(!initialize_replica());

    fs::remove_dir_all(directory.join("0")).unwrap();
    run_qlease(directory, "keygen replica --out-dir 0").assert_success();
    run_qlease(directory, INIT_REPLICA).assert_failure(1, "does not hold the identity key");
    assert!(!data_directory.exists());
}
