//! `check_startup` agrees with a real start.

use std::fs;

use qlease_agent::{AgentConfig, check_startup, run_agent};

use crate::fixture::Fixture;

#[tokio::test]
async fn check_and_start_fail_with_the_same_error() {
    type EditConfig = fn(&mut AgentConfig);
    let cases: [(EditConfig, &str); _] = [
        (|config| config.state_directory.push("other"), "has no key"),
        (
            |config| config.socket_path.set_file_name("x".repeat(120)),
            "socket_path",
        ),
        (
            |config| config.socket_path = config.trust_bundle_file.join("agent.sock"),
            "socket_path",
        ),
        (
            |config| config.socket_path = config.trust_bundle_file.clone(),
            "not a socket",
        ),
        (
            |config| config.listen_address = "[::1]:0".parse().unwrap(),
            "IP version",
        ),
        (
            |config| fs::write(config.state_directory.join("newest-epoch.toml"), "").unwrap(),
            "newest-epoch.toml",
        ),
    ];
    for (edit_config, expected) in cases {
        let mut fixture = Fixture::new();
        edit_config(&mut fixture.config);
        let start_error = run_agent(fixture.config.clone(), async {})
            .await
            .unwrap_err()
            .to_string();
        assert!(start_error.contains(expected), "{start_error}");
        assert_eq!(
            check_startup(&fixture.config).unwrap_err().to_string(),
            start_error
        );
    }
}

#[test]
fn check_passes_without_the_socket_directory_and_while_the_agent_runs() {
    let mut fixture = Fixture::new();
    fixture.config.socket_path.set_file_name("run/agent.sock");
    check_startup(&fixture.config).unwrap();
    let _agent = fixture.start_agent();
    assert!(
        check_startup(&fixture.config)
            .unwrap()
            .storage_error
            .is_none()
    );
    assert_eq!(
        fixture
            .connect_client()
            .fetch_status()
            .unwrap()
            .storage_error,
        None
    );
}
