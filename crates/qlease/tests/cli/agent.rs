//! `qlease agent`: its key, and its state directory while a real cluster changes its epoch.

use std::fs;
use std::process::{Child, Command};
use std::time::Duration;

use qlease_agent::protocol::{Mode, Status};
use qlease_agent::{AgentClient, AgentConfig, ProbeError, probe_gateways};
use qlease_config::ConfigFile;
use qlease_core::{Epoch, Lease};
use qlease_fixtures::wait_for_ok;

use crate::harness::{PROGRAM, TestCluster};

const TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct AgentProcess(pub(crate) Child);

impl Drop for AgentProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

impl AgentProcess {
    #[track_caller]
    pub(crate) fn wait_for_lease(
        &mut self,
        config: &AgentConfig,
        is_expected: impl Fn(&Status) -> bool,
    ) {
        wait_for_ok(|| {
            let status =
                AgentClient::connect(&config.socket_path).and_then(|client| client.fetch_status());
            if status
                .as_ref()
                .is_ok_and(|status| status.motion.mode == Mode::Normal && is_expected(status))
            {
                return Ok(());
            }
            assert_eq!(self.0.try_wait().unwrap(), None, "the agent exited");
            Err(format!("unexpected status: {status:?}"))
        });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn probe_first_gateway(config: &AgentConfig) -> Result<Lease, ProbeError> {
    probe_gateways(config, TIMEOUT)
        .await
        .unwrap()
        .remove(0)
        .result
}

/// Enrols `amr`, then deletes and replaces its key.
fn check_key_replacement(cluster: &TestCluster) -> AgentConfig {
    let generate_key = |command| {
        cluster.run_for_json(command)["key_hash"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let key_hash = generate_key(
        "agent init amr --dir amr --site north --state-dir var --socket run/agent.sock",
    );
    cluster.run_for_json(&format!(
        "robot enrol amr --site north --zone dock --key-hash {key_hash} --yes"
    ));
    cluster.wait_until_success("lease fetch amr --out amr.lease");
    cluster
        .run_command("agent keygen --config amr/agent.toml")
        .assert_failure(1, "not overwritten");

    let directory = cluster.directory.path().join("amr");
    fs::remove_file(directory.join("var/robot.key")).unwrap();
    cluster
        .run_command("agent run --config amr/agent.toml")
        .assert_failure(1, "has no key");
    let key_hash = generate_key("agent keygen --config amr/agent.toml");
    let config = AgentConfig::load(&directory.join("agent.toml")).unwrap();
    assert!(matches!(
        probe_first_gateway(&config),
        Err(ProbeError::KeyMismatch { .. })
    ));
    cluster.run_for_json(&format!(
        "robot rotate-key amr --key-hash {key_hash} --reason test --yes"
    ));
    config
}

#[test]
fn agent_needs_its_key_and_survives_an_unwritable_state_directory() {
    let cluster = TestCluster::start();
    let config = check_key_replacement(&cluster);
    let mut command = Command::new(PROGRAM);
    command
        .args(["agent", "run", "--config", "amr/agent.toml"])
        .current_dir(&cluster.directory);
    let mut agent = AgentProcess(command.spawn().unwrap());
    agent.wait_for_lease(&config, |status| status.storage_error.is_none());

    // Unlike a permission change, a regular file at the directory's path also stops root's writes.
    let (state_directory, moved_directory) = (
        &config.state_directory,
        cluster.directory.path().join("moved"),
    );
    fs::rename(state_directory, &moved_directory).unwrap();
    fs::write(state_directory, "").unwrap();
    cluster
        .run_command("cluster rotate-keys --yes")
        .assert_success();
    agent.wait_for_lease(&config, |status| {
        status.epoch == Epoch(1) && status.storage_error.is_some()
    });
    // A lease of epoch 0 lasts no longer than this.
    std::thread::sleep(Duration::from_secs(3));
    agent.wait_for_lease(&config, |status| status.storage_error.is_some());

    cluster.wait_until_success("cluster rotate-keys --suite ml-dsa-44 --yes");
    // R11: the agent takes no lease of a suite that it cannot store.
    let check_waiting = || {
        let client = AgentClient::connect(&config.socket_path).unwrap();
        let status = client.fetch_status().unwrap();
        let is_waiting = status.epoch == Epoch(2)
            && status.storage_error.is_some()
            && status.motion.mode != Mode::Normal;
        is_waiting
            .then_some(())
            .ok_or(format!("unexpected status: {status:?}"))
    };
    wait_for_ok(check_waiting);
    // This exceeds the renewal interval, so it is no short lapse during the rotation.
    for _ in 0..30 {
        std::thread::sleep(Duration::from_millis(100));
        check_waiting().unwrap();
    }

    fs::remove_file(state_directory).unwrap();
    fs::rename(&moved_directory, state_directory).unwrap();
    agent.wait_for_lease(&config, |status| status.storage_error.is_none());
    assert_eq!(
        qlease_agent::check_startup(&config)
            .unwrap()
            .trust_bundle
            .epoch,
        Epoch(2)
    );
    assert_eq!(
        probe_first_gateway(&config).unwrap().grant.robot,
        config.robot_id
    );
}
