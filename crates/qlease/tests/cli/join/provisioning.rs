//! Scripts that set robots up, and the end of operators and sites.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use qlease_agent::{AgentConfig, bind_udp_socket};
use qlease_config::{ConfigFile, JoinTokenFile};

use super::join_robot;
use crate::harness::{PROGRAM, TestCluster};

#[test]
fn join_is_repeatable_and_independent_of_the_umask_and_the_address_family() {
    let cluster = TestCluster::start();
    let directory = cluster.directory.path();
    let port = cluster.nodes.get_gateway_addresses(0)[0].port();
    cluster.run_for_json(&format!("site set-gateways north localhost:{port}"));
    cluster.run_for_json("robot join-token create --site north --out token");
    let script = format!("umask 077; '{PROGRAM}' agent join amr --token-file token --dir amr");
    let mut shell = Command::new("sh");
    assert!(
        shell
            .current_dir(directory)
            .args(["-c", &script])
            .status()
            .unwrap()
            .success()
    );
    let modes = ["", "agent.toml", "trust-bundle.toml", "state"].map(|name| {
        directory
            .join("amr")
            .join(name)
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777
    });
    assert_eq!(modes, [0o755, 0o644, 0o644, 0o700]);
    let config = AgentConfig::load(&directory.join("amr/agent.toml")).unwrap();
    let has_ipv6 = bind_udp_socket("[::]:0".parse().unwrap()).is_ok();
    assert_eq!(config.listen_address.is_ipv6(), has_ipv6);

    let mut token = JoinTokenFile::load(&directory.join("token")).unwrap();
    token.expiry = qlease_clock::read_wall_time();
    cluster.write_file("expired", &token.encode());
    let repetition = "agent join amr --token-file expired --dir amr";
    cluster
        .run_command(repetition)
        .assert_failure(1, "nothing was changed");
    join_robot(&cluster, "amr", "amr", "token");
    cluster.wait_until_success("robot approve amr --token-file token --yes");
    cluster.wait_until_success(repetition);
    super::TestAgent::start(&cluster, "amr").wait_for_lease(|_| true);
}

#[test]
fn removed_operator_and_retired_site_leave_no_unreported_token() {
    let cluster = TestCluster::start();
    cluster.create_operator_files("eva");
    cluster
        .run_for_json("operator add eva --public-key eva/operator.pub --role administrator --yes");
    assert_eq!(cluster.run_command("operator list").stderr, "");
    cluster.run_for_json("robot join-token create --site north --out token --config eva.toml");
    for arguments in ["operator remove eva --yes", "doctor"] {
        let output = cluster.run_command(arguments);
        let text = output.stdout + &output.stderr;
        assert!(
            text.contains("stays usable without its creator eva") && text.contains("one lost key"),
            "{text}"
        );
    }

    cluster.run_for_json(&format!(
        "robot enrol amr --site north --key-hash {:064}",
        1
    ));
    cluster
        .run_command("site retire north --yes")
        .assert_failure(3, "robot count is 1");
    cluster.run_for_json("robot retire amr --reason test --yes");
    cluster.run_for_json("site retire north --yes");
    for arguments in ["site list", "gateway-key list", "robot join-token list"] {
        let text = cluster.run_command(arguments).assert_success().stdout;
        assert!(!text.contains("north"), "{text}");
    }
    let text = cluster.run_command("audit list --limit 1").stdout;
    assert!(text.contains("north"), "{text}");
    cluster.run_for_json("site create north");
}
