//! The deployment file, and the repetition of `keygen` and `init`. `.ci/check-playbook` runs the playbook.

use std::fs;
use std::path::Path;

use qlease_config::{
    CellName, ConfigFile, FleetConfig, GatewayConfig, OperatorConfig, ReplicaConfig,
};
use qlease_core::ReplicaId;
use qlease_replica::keys::{FileKeyStore, KeyStore};
use serde_json::{Value, json};

use crate::harness::{CommandOutput, run_qlease};

const EXAMPLE: &str = include_str!("../../../../deploy/deployment.toml");
const CELLS_EXAMPLE: &str = include_str!("../../../../deploy/cells.toml");
const INIT_CLUSTER: &str = "init cluster --replica 0/replica.pub 1/replica.pub 2/replica.pub 3/replica.pub --admin ana=operator.pub --out-dir .";
const INIT_REPLICA: &str = "init replica --config replica.toml --genesis genesis.bin";

fn generate_files(directory: &Path, text: &str) -> CommandOutput {
    fs::write(directory.join("deployment.toml"), text).unwrap();
    run_qlease(directory, "config generate deployment.toml --out-dir fleet")
}

/// Each of `edits` is a text of `example`, its replacement, and the expected error.
fn assert_edits_are_rejected(example: &str, edits: &[(&str, &str, &str)]) {
    let directory = tempfile::tempdir().unwrap();
    for (old, new, expected) in edits {
        generate_files(directory.path(), &example.replace(old, new)).assert_failure(1, expected);
        assert!(!directory.path().join("fleet").exists());
    }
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
    #[rustfmt::skip]
    let edits = [
        ("format_version = 1", "format_version = 2", "unsupported format_version 2"),
        ("zones =", "zone =", "unknown field `zone`"),
        ("{ host = \"replica-6", "# ", "replicas has 6 entries"),
        ("replica-6", "Replica-5", "differ in failure_domain"),
        ("south-a", "north-a", "more than one gateway"),
        ("south-a.example", "south-a:7500", "without a port"),
        ("south-a.example", "../a", "host is \"../a\""),
        ("south-a.example\"", "a\", port = 65535", "is 65535"),
        ("south-a.example\"", "replica-0.example\", port = 7401", "port 7401 twice"),
        ("name = \"south", "name = \"North", "site \"North\" is listed twice"),
        ("\"aisle\"", "\"{{ aisle }}\"", "site north: zone"),
        ("threshold = 1", "threshold = 3", "approval_threshold is 3"),
        ("south-a.example", "0.0.0.0", "can reach"),
        ("south-a.example", "127.0.0.1", "can reach"),
        ("south-a.example", "10.0.0.256", "can reach"),
        ("south-a.example", "fe80::1", "can reach"),
        ("south-a.example", "south..example", "can reach"),
        ("threshold = 1", "threshold = 1\nlisten_ip = '10.0.0.1'", "does not cover host"),
    ];
    assert_edits_are_rejected(EXAMPLE, &edits);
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

#[test]
fn cells_yield_one_operator_file_and_an_inventory_each() {
    let directory = tempfile::tempdir().unwrap();
    let output = generate_files(directory.path(), CELLS_EXAMPLE).assert_success();
    assert_eq!(output.stderr, "");
    for expected in [
        "cell north: 7 replicas on 4 hosts (2+2+2+1) tolerate 1 lost or lying host, and then no further fault.",
        "cell south: 7 replicas on 7 hosts (1+1+1+1+1+1+1) tolerate 2 lost or lying hosts, and then no further fault.",
    ] {
        assert!(output.stdout.contains(expected), "{}", output.stdout);
    }
    let fleet = directory.path().join("fleet");
    let config = FleetConfig::load(&fleet.join("operator.toml")).unwrap();
    assert_eq!(config.cells.len(), 2);
    for (name, cell) in config.list_cells() {
        let cell_directory = fleet.join("cells").join(name.as_str());
        assert_eq!(
            OperatorConfig::load(&cell_directory.join("operator.toml")).unwrap(),
            cell
        );
        assert!(cell_directory.join("inventory.json").exists());
    }
    let [first, second] = ["north-a.example", "north-a.example@1"].map(|name| {
        ReplicaConfig::load(&fleet.join(format!("cells/north/hosts/{name}/replica.toml"))).unwrap()
    });
    assert_eq!(
        [first.listen_address.port(), second.listen_address.port()],
        [7400, 7410]
    );
    assert_ne!(first.data_directory, second.data_directory);
    assert_ne!(first.identity_key_file, second.identity_key_file);
}

#[test]
fn added_cells_leave_the_files_of_the_existing_cluster_in_place() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = directory.path().join("fleet");
    let read_replica_file =
        || fs::read(fleet.join("hosts/replica-3.example/replica.toml")).unwrap();
    generate_files(directory.path(), EXAMPLE).assert_success();
    let (expected_file, expected_config) = (
        read_replica_file(),
        OperatorConfig::load(&fleet.join("operator.toml")).unwrap(),
    );
    let cells = CELLS_EXAMPLE[CELLS_EXAMPLE.find("[cells.").unwrap()..]
        .replace("north", "dover")
        .replace("south", "calais");
    generate_files(directory.path(), &format!("{EXAMPLE}{cells}")).assert_success();
    assert_eq!(read_replica_file(), expected_file);
    let config = FleetConfig::load(&fleet.join("operator.toml")).unwrap();
    assert_eq!(config.cells.len(), 3);
    assert_eq!(config.cells[&CellName::default()], expected_config.into());
}

#[test]
fn invalid_cells_are_explained_and_write_nothing() {
    #[rustfmt::skip]
    let edits = [
        ("north-d", "north-a", "cell north: host north-a.example has 3 replicas, expected at most 2"),
        ("south-g", "north-d", "host north-d.example is in the cells north and south"),
        ("name = \"south", "name = \"North", "site north is in the cells north and south"),
        ("cells.south", "cells.North", "is listed twice"),
        ("cells.south", "cells.default", "expected another name"),
        ("cells.south", "cells.\"../south\"", "invalid cell name"),
        ("backup.example", "south-c.example", "cell south: backup_host south-c.example also has"),
        ("{ host = \"north-d.example\" },", "", "cell north: replicas has 6 entries"),
        ("north-a.example\" }", "north-a.example\", port = 7400 }", "port 7400 twice"),
    ];
    assert_edits_are_rejected(CELLS_EXAMPLE, &edits);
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
