//! Agents and mounts for the tests of diagnosis and of the runbook.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use qlease_cluster::ChildProcess;
use qlease_fixtures::wait_until;

use crate::harness::{PROGRAM, TestCluster, run_qlease};

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Sets one top-level key of a TOML file.
pub(crate) fn write_setting(path: &Path, key: &str, value: impl Into<toml::Value>) {
    let mut table: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    table.insert(key.into(), value.into());
    fs::write(path, table.to_string()).unwrap();
}

/// An enrolled robot in the zone `dock` of the site `north`.
pub(crate) struct TestAgent {
    pub(crate) directory: PathBuf,
    process: Option<ChildProcess>,
}

impl TestAgent {
    /// Creates the directory `robot_id` and enrols the robot. Starts no process.
    pub(crate) fn new(cluster: &TestCluster, robot_id: &str) -> Self {
        let record = cluster.run_for_json(&format!(
            "agent init {robot_id} --dir {robot_id} --site north"
        ));
        let key_hash = record["key_hash"].as_str().unwrap();
        cluster.run_for_json(&format!(
            "robot enrol {robot_id} --site north --zone dock --key-hash {key_hash} --yes"
        ));
        Self {
            directory: cluster.directory.path().join(robot_id),
            process: None,
        }
    }

    pub(crate) fn start(cluster: &TestCluster, robot_id: &str) -> Self {
        let mut agent = Self::new(cluster, robot_id);
        agent.restart_process();
        agent.wait_for_lease(true);
        agent
    }

    pub(crate) fn stop_process(&mut self) {
        self.process = None;
    }

    pub(crate) fn restart_process(&mut self) {
        self.stop_process();
        let mut command = Command::new(PROGRAM);
        command
            .args(["agent", "run", "--config", "agent.toml"])
            .current_dir(&self.directory);
        self.process = Some(ChildProcess::spawn(command, &self.directory.join("log")).unwrap());
    }

    #[track_caller]
    pub(crate) fn wait_for_lease(&self, is_valid: bool) {
        let expected = if is_valid { "normal" } else { "conservative" };
        wait_until(
            &format!("{} is {expected}", self.directory.display()),
            || {
                let output = run_qlease(
                    &self.directory,
                    "agent status --config agent.toml --output json",
                );
                output.exit_code == 0 && output.parse_json()["motion"]["mode"] == expected
            },
        );
    }
}

/// A mount that ends when this value is dropped. It needs the namespaces of `.ci/run`.
pub(crate) struct Mount(PathBuf);

impl Mount {
    pub(crate) fn new(arguments: &[&str], target: &Path) -> Self {
        assert!(
            std::env::var_os("QLEASE_TEST_NAMESPACE").is_some(),
            "run this test through .ci/run rust/NAME"
        );
        assert!(
            Command::new("mount")
                .args(arguments)
                .arg(target)
                .status()
                .unwrap()
                .success()
        );
        Self(target.into())
    }

    /// Moves the content of `directory` to a file system of its own.
    pub(crate) fn create_small_disk(directory: &Path) -> Self {
        let original = directory.with_extension("original");
        fs::rename(directory, &original).unwrap();
        fs::create_dir(directory).unwrap();
        let mount = Self::new(&["-t", "tmpfs", "-o", "size=64m", "tmpfs"], directory);
        copy_directory(&original, directory);
        mount
    }

    pub(crate) fn fill_disk(&self) {
        let mut padding = fs::File::create(self.0.join("padding")).unwrap();
        let error = std::io::copy(&mut std::io::repeat(0), &mut padding).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }

    pub(crate) fn free_space(&self) {
        fs::remove_file(self.0.join("padding")).unwrap();
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        Command::new("umount")
            .arg("--lazy")
            .arg(&self.0)
            .status()
            .unwrap();
    }
}

pub(crate) fn copy_directory(source: &Path, destination: &Path) {
    assert!(
        Command::new("cp")
            .arg("-aT")
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}
