//! Runs `qlease` in a temporary directory, with or without a cluster.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_cluster::{ClusterSpec, LocalCluster};
use qlease_fixtures::wait_for_ok;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_qlease");
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct CommandOutput {
    pub(crate) exit_code: i32,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl CommandOutput {
    #[track_caller]
    pub(crate) fn assert_failure(&self, expected_code: i32, expected_text: &str) {
        assert_eq!(
            self.exit_code, expected_code,
            "{}{}",
            self.stdout, self.stderr
        );
        assert!(self.stderr.contains(expected_text), "{}", self.stderr);
    }

    #[track_caller]
    pub(crate) fn assert_success(self) -> Self {
        assert_eq!(self.exit_code, 0, "{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub(crate) fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }
}

/// Runs `qlease` in `directory` with `arguments`, which are separated by spaces.
pub(crate) fn run_qlease(directory: &Path, arguments: &str) -> CommandOutput {
    run_with_timeout(directory, arguments, LIVENESS_TIMEOUT)
}

/// Does [`run_qlease`] with `timeout` for each decision or read.
pub(crate) fn run_with_timeout(
    directory: &Path,
    arguments: &str,
    timeout: Duration,
) -> CommandOutput {
    let output = create_command(directory, arguments, timeout)
        .output()
        .unwrap();
    CommandOutput {
        exit_code: output.status.code().unwrap(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

fn create_command(directory: &Path, arguments: &str, timeout: Duration) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments.split(' '))
        .current_dir(directory)
        .stdin(Stdio::null());
    command
        .env("QLEASE_CONFIG", "operator.toml")
        .env("QLEASE_TIMEOUT", timeout.as_secs().to_string());
    command
}

/// Limits the concurrent tests that start servers to one for every two cores, but at least two.
pub(crate) fn acquire_cluster_lock() -> MutexGuard<'static, ()> {
    static LOCKS: [Mutex<()>; 8] = [const { Mutex::new(()) }; _];
    static NEXT_INDEX: AtomicUsize = AtomicUsize::new(0);
    let core_count = std::thread::available_parallelism().unwrap().get();
    let lock_count = (core_count / 2).clamp(2, LOCKS.len());
    let lock = &LOCKS[NEXT_INDEX.fetch_add(1, Ordering::Relaxed) % lock_count];
    lock.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Seven replicas, and the site `north` with the zones `dock` and `lift`.
pub(crate) struct TestCluster {
    pub(crate) nodes: LocalCluster,
    pub(crate) directory: TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl TestCluster {
    pub(crate) fn start() -> Self {
        let cluster = Self::start_without_site();
        cluster.run_for_json("site create north --zone dock,lift");
        cluster
    }

    /// Starts the servers, and leaves the creation of `north` to the caller.
    pub(crate) fn start_without_site() -> Self {
        Self::start_with_spec(ClusterSpec::new(PROGRAM, vec!["north".into()]))
    }

    pub(crate) fn start_with_spec(spec: ClusterSpec) -> Self {
        let lock = acquire_cluster_lock();
        let directory = tempfile::tempdir().unwrap();
        let nodes = LocalCluster::open(directory.path(), spec).unwrap();
        nodes.write_operator_config().unwrap();
        nodes.start_all().unwrap();
        Self {
            nodes,
            directory,
            _lock: lock,
        }
    }

    /// Stops the servers, and moves the replicas' files and the trust bundle aside to `old-NAME`. It
    /// then generates keys for the replicas of a new cluster.
    pub(crate) fn discard_replicas(self) -> TempDir {
        let directory = { self }.directory;
        let names = (0..7).map(|index| format!("replica-{index}"));
        for name in names.clone().chain(["trust-bundle.toml".into()]) {
            let path = directory.path();
            std::fs::rename(path.join(&name), path.join(format!("old-{name}"))).unwrap();
        }
        for name in names {
            run_qlease(
                directory.path(),
                &format!("keygen replica --out-dir {name}"),
            )
            .assert_success();
        }
        directory
    }

    /// Starts the cluster whose files `init cluster` has written to a result of [`Self::discard_replicas`].
    pub(crate) fn start_from_genesis(directory: TempDir) -> Self {
        let lock = acquire_cluster_lock();
        let spec = ClusterSpec::new(PROGRAM, vec!["north".into()]);
        let nodes = LocalCluster::open(directory.path(), spec).unwrap();
        nodes.write_operator_config().unwrap();
        for index in 0..7 {
            let config = format!(
                "id = {index}\nlisten_address = '127.0.0.1:1'\nreplica_addresses = {:?}\ndata_directory = 'data'\n\
                 trust_bundle_file = '../trust-bundle.toml'\nidentity_key_file = 'identity.key'\nattestation_key_file = 'attestation.key'",
                Vec::from_iter((1..=7).map(|port| format!("127.0.0.1:{port}")))
            );
            let config_file = format!("replica-{index}/init.toml");
            std::fs::write(directory.path().join(&config_file), config).unwrap();
            let arguments = format!("init replica --config {config_file} --genesis genesis.bin");
            run_qlease(directory.path(), &arguments).assert_success();
        }
        nodes.start_all().unwrap();
        Self {
            nodes,
            directory,
            _lock: lock,
        }
    }

    /// Replaces the cluster by one from the backup `files`, in the same directory, with its active robots.
    pub(crate) fn restore_backup(self, files: &str) -> Self {
        let directory = self.discard_replicas();
        let replica_files =
            Vec::from_iter((0..7).map(|index| format!("replica-{index}/replica.pub")));
        let arguments = format!(
            "init cluster --replica {} --out-dir . --backup {files} --backup-trust-bundle old-trust-bundle.toml --single-cluster --assume-no-later-revocations",
            replica_files.join(" ")
        );
        run_qlease(directory.path(), &arguments).assert_success();
        Self::start_from_genesis(directory)
    }

    pub(crate) fn run_command(&self, arguments: &str) -> CommandOutput {
        run_qlease(self.directory.path(), arguments)
    }

    /// Returns the exit code of a command whose every write to standard output or error fails.
    pub(crate) fn run_with_full_output_device(&self, arguments: &str) -> i32 {
        let open_device = || {
            std::fs::File::options()
                .write(true)
                .open("/dev/full")
                .unwrap()
        };
        let mut command = create_command(self.directory.path(), arguments, LIVENESS_TIMEOUT);
        let status = command.stdout(open_device()).stderr(open_device()).status();
        status.unwrap().code().unwrap()
    }

    /// Runs a command that is expected to succeed, and returns its JSON output.
    #[track_caller]
    pub(crate) fn run_for_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --output json"))
            .assert_success()
            .parse_json()
    }

    #[track_caller]
    pub(crate) fn wait_until_success(&self, arguments: &str) {
        wait_for_ok(|| {
            let output = self.run_command(arguments);
            match output.exit_code {
                0 => Ok(()),
                _ => Err(output.stdout + &output.stderr),
            }
        });
    }

    /// Returns the IDs that `selector` matches, separated by spaces.
    #[track_caller]
    pub(crate) fn list_ids(&self, selector: &str) -> String {
        let robots = self.run_for_json(&format!("robot list {selector}"));
        let robot_ids = robots
            .as_array()
            .unwrap()
            .iter()
            .map(|robot| robot["id"].as_str().unwrap());
        robot_ids.collect::<Vec<_>>().join(" ")
    }

    pub(crate) fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    /// Imports `r0` to `r3` into the zone `dock`, with the label `parity=0` or `parity=1`.
    pub(crate) fn import_robots(&self) {
        let rows: Vec<_> = (0..4)
            .map(|index| format!("r{index},north,dock,{index:064},parity={}\n", index % 2))
            .collect();
        self.write_file(
            "robots.csv",
            &format!("id,site,zones,key_hash,labels\n{}", rows.concat()),
        );
        assert_eq!(
            self.run_for_json("robot import robots.csv --dry-run")["new_count"],
            4
        );
        assert_eq!(
            self.run_for_json("robot import robots.csv --yes")["report"]["applied_count"],
            4
        );
    }

    /// Generates a key and `NAME.toml` for another operator, without registering it.
    pub(crate) fn create_operator_files(&self, name: &str) {
        self.run_command(&format!("keygen operator --out-dir {name}"))
            .assert_success();
        let mut config = self.nodes.get_operator_config();
        config.key_file = format!("{name}/operator.key").into();
        self.write_file(&format!("{name}.toml"), &toml::to_string(&config).unwrap());
    }
}
