//! Key, trust bundle and configuration files as users create and damage them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use qlease_config::keys::generate_operator_key;
use qlease_config::*;
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{ClusterId, Epoch, TrustBundle};
use qlease_fixtures::TestCluster;
use tempfile::tempdir;

const GATEWAY_CONFIG: &str = "site = \"north\"\nlisten_address = \"0.0.0.0:7401\"\n\
    replica_addresses = [\"replica-0.example:7400\"]\ntrust_bundle_file = \"bundle.toml\"\n";

#[test]
fn private_key_is_owner_only_and_never_overwritten() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("operator.key");
    let public_key = generate_operator_key(directory.path()).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(generate_operator_key(directory.path()).unwrap(), public_key);
    let other_key = qlease_core::SigningKey::generate(public_key.get_suite());
    assert!(
        qlease_config::write_signing_key(&path, &other_key)
            .unwrap_err()
            .to_string()
            .contains("not overwritten")
    );
    assert_eq!(
        read_signing_key(&path).unwrap().get_public_key(),
        &public_key
    );
    assert_eq!(
        read_public_key(&directory.path().join("operator.pub")).unwrap(),
        public_key
    );

    let read_with_mode = |mode| {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        read_signing_key(&path)
    };
    for mode in [0o400, 0o440, 0o640] {
        assert_eq!(read_with_mode(mode).unwrap().get_public_key(), &public_key);
    }
    for mode in [0o444, 0o602, 0o604, 0o660] {
        let error = read_with_mode(mode).unwrap_err().to_string();
        assert!(error.contains(&format!("has mode {mode:o}")), "{error}");
    }
}

#[test]
fn r11_unreadable_newest_bundle_does_not_select_an_older_epoch() {
    let (directory, bundle) = (tempdir().unwrap(), TestCluster::new(1).bundle);
    let config = OperatorConfig {
        replica_addresses: vec!["127.0.0.1:7400".parse().unwrap(); 7],
        trust_bundle_file: directory.path().join("bundle.toml"),
        key_file: directory.path().join("operator.key"),
        gateways: Default::default(),
    };
    write_trust_bundle(&config.trust_bundle_file, &bundle).unwrap();
    assert_eq!(config.read_newest_trust_bundle().unwrap(), bundle);

    // A symbolic link to itself makes `stat` fail, even for root.
    let path = config.get_newest_bundle_file(bundle.cluster);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(config.read_newest_trust_bundle().unwrap_err().path, path);
}

#[test]
fn parse_error_does_not_quote_a_private_key() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("operator.key");
    generate_operator_key(directory.path()).unwrap();
    let seed = hex::encode(read_signing_key(&path).unwrap().get_seed());
    fs::write(
        &path,
        fs::read_to_string(&path)
            .unwrap()
            .replace(&seed, &seed[1..]),
    )
    .unwrap();
    let message = read_signing_key(&path).unwrap_err().to_string();
    assert!(
        message.contains("line 3") && !message.contains(&seed[8..24]),
        "{message}"
    );
}

#[test]
fn configuration_saved_on_windows_loads_with_paths_relative_to_the_file() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("gateway.toml");
    fs::write(
        &path,
        format!("\u{feff}{}", GATEWAY_CONFIG.replace('\n', "\r\n")),
    )
    .unwrap();
    assert_eq!(
        GatewayConfig::load(&path).unwrap().trust_bundle_file,
        directory.path().join("bundle.toml")
    );
}

#[test]
fn r11_gateway_stores_one_bundle_for_each_cluster() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("gateway.toml");
    fs::write(&path, format!("{GATEWAY_CONFIG}state_directory = 'state'")).unwrap();
    let config = GatewayConfig::load(&path).unwrap();
    assert_eq!(config.get_state_directory(), directory.path().join("state"));
    let lost = TestCluster::new(1).advance_epoch().next_bundle;
    let mut recovered = TestCluster::new(2).bundle;
    recovered.cluster.0 = lost.cluster.0.map(|byte| !byte);
    config.write_stored_bundle(&lost).unwrap();
    assert_eq!(config.read_stored_bundle(recovered.cluster).unwrap(), None);
    config.write_stored_bundle(&recovered).unwrap();
    for bundle in [lost, recovered] {
        assert_eq!(
            config.read_stored_bundle(bundle.cluster).unwrap(),
            Some(bundle)
        );
    }
}

#[test]
fn invalid_configuration_names_the_cause() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("gateway.toml");
    let cases = [
        (
            format!("{GATEWAY_CONFIG}thread_cuont = 2"),
            "line 5: unknown field `thread_cuont`",
        ),
        (GATEWAY_CONFIG.replace(":7400", ""), "is not HOST:PORT"),
        (
            GATEWAY_CONFIG.replace("site = \"north\"", ""),
            "missing field `site`",
        ),
        ("#".repeat(5 << 20), "exceeds the limit"),
    ];
    for (text, expected) in cases {
        fs::write(&path, text).unwrap();
        let message = GatewayConfig::load(&path).unwrap_err().to_string();
        assert!(
            message.contains("gateway.toml") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn output_replaces_only_text_and_its_own_kind() {
    let kinds = [
        ("text", OutputKind::Text),
        ("bundle", OutputKind::TrustBundle),
        ("archive", OutputKind::Archive),
        (
            "lease",
            OutputKind::Binary(|bytes| bytes.starts_with(b"lease")),
        ),
    ];
    let directory = tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    generate_operator_key(directory.path()).unwrap();
    write_trust_bundle(&path("bundle"), &TestCluster::new(1).bundle).unwrap();
    fs::write(path("backup"), b"qlease-archive/2\n\xff").unwrap();
    fs::write(path("lease"), b"lease\0").unwrap();
    fs::write(path("genesis.bin"), b"genesis\0").unwrap();
    fs::write(path("token"), "0f".repeat(32)).unwrap();
    fs::write(path("robots.csv"), "id,site\namr-1,north\n").unwrap();
    fs::write(path("operator.toml"), "key_file = 'operator.key'\n").unwrap();
    std::os::unix::fs::symlink("operator.key", path("key-link")).unwrap();
    std::os::unix::fs::symlink("loop", path("loop")).unwrap();
    for (name, expected_kinds) in [
        ("absent", &["text", "bundle", "archive", "lease"][..]),
        ("robots.csv", &["text", "bundle", "archive", "lease"]),
        ("bundle", &["bundle"]),
        ("backup", &["archive"]),
        ("lease", &["lease"]),
        ("genesis.bin", &[]),
        ("token", &[]),
        ("operator.key", &[]),
        ("operator.toml", &[]),
        ("key-link", &[]),
        ("loop", &[]),
        (".", &[]),
        ("/dev/null", &[]),
        ("/dev/stdout", &[]),
    ] {
        let accepted = kinds
            .iter()
            .filter(|(_, kind)| resolve_output_file(&path(name), *kind).is_ok());
        let kind_names = Vec::from_iter(accepted.map(|(kind_name, _)| *kind_name));
        assert_eq!(kind_names, expected_kinds, "{name}");
    }
}

#[test]
fn output_is_written_through_a_link_whose_target_is_absent() {
    let directory = tempdir().unwrap();
    let link = directory.path().join("link");
    std::os::unix::fs::symlink("target", &link).unwrap();
    write_output_file(&link, b"report", OutputKind::Text).unwrap();
    assert!(link.is_symlink());
    assert_eq!(
        fs::read(directory.path().join("target")).unwrap(),
        b"report"
    );
}

#[test]
fn r11_each_cluster_of_a_key_keeps_its_newest_bundle() {
    let directory = tempdir().unwrap();
    let create_config = |name: &str, bundle: &TrustBundle| {
        let trust_bundle_file = directory.path().join(name);
        write_trust_bundle(&trust_bundle_file, bundle).unwrap();
        OperatorConfig {
            replica_addresses: vec!["127.0.0.1:7400".parse().unwrap(); bundle.replicas.len()],
            trust_bundle_file,
            key_file: directory.path().join("operator.key"),
            gateways: Default::default(),
        }
    };
    let set_epoch = |bundle: &TrustBundle, epoch| TrustBundle {
        epoch: Epoch(epoch),
        ..bundle.clone()
    };
    let first = TestCluster::new(1).bundle;
    let second = TrustBundle {
        cluster: ClusterId(generate_random_bytes()),
        ..first.clone()
    };
    let configs = [
        create_config("first", &first),
        create_config("second", &second),
    ];
    let read_epochs = || {
        configs
            .each_ref()
            .map(|config| config.read_newest_trust_bundle().unwrap().epoch.0)
    };
    let shared_file = directory.path().join("operator.newest-bundle.toml");
    write_trust_bundle(&shared_file, &set_epoch(&first, 2)).unwrap();
    assert_eq!(read_epochs(), [2, 0]);

    // The last write is that of a process that has followed fewer epochs.
    for (bundle, epoch) in [(&first, 4), (&second, 1), (&first, 3)] {
        let path = configs[0].get_newest_bundle_file(bundle.cluster);
        write_newest_bundle(&path, &set_epoch(bundle, epoch)).unwrap();
    }
    assert_eq!(read_epochs(), [4, 1]);
}

#[test]
fn output_keeps_the_mode_of_the_file_that_it_replaces() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("robots.csv");
    for mode in [0o600, 0o664] {
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        write_output_file(&path, b"new", OutputKind::Text).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, mode);
    }
}

#[test]
fn operator_files_are_accessible_to_the_readers_of_the_key() {
    let get_mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    for (key_mode, expected) in [(0o400, [0o700, 0o600]), (0o640, [0o770, 0o660])] {
        let directory = tempdir().unwrap();
        let key_file = directory.path().join("operator.key");
        fs::write(&key_file, "").unwrap();
        fs::set_permissions(&key_file, Permissions::from_mode(key_mode)).unwrap();
        let path = directory.path().join("operator.pending/change");
        OperatorFiles::new(&key_file)
            .write_file(&path, b"")
            .unwrap();
        assert_eq!([path.parent().unwrap(), &path].map(get_mode), expected);
    }
}
