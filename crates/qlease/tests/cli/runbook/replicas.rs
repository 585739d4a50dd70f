//! The sections about one failed or compromised replica.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use qlease_cluster::{ChildProcess, Node};
use qlease_config::{ConfigFile, ReplicaConfig};
use qlease_core::ClockReading;
use qlease_fixtures::wait_until;
use qlease_replica::Environment;
use serde_json::Value;

use super::Incident;
use super::page::Section;
use crate::environment::{Mount, assert_contains, copy_directory, write_setting};
use crate::harness::PROGRAM;

const DEPLOYMENT: &str = include_str!("../../../../../docs/deployment.md");
const REPLICA_UNIT: &str = include_str!("../../../../../deploy/systemd/qlease-replica.service");
/// The replica that has each fault.
const FAULTY: [Node; 1] = [Node::Replica(3)];

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn failed_replica_rejoins_after_each_remedy() {
    let mut incident = Incident::start("A replica is down");
    incident.set_placeholder("trust-bundle.toml", "replica-3/node-trust-bundle.toml");

    incident
        .section
        .cover_passage("| Unreachable or disconnected |", 1);
    incident.cluster.nodes.kill_nodes(&FAULTY);
    wait_for_state(&incident, "unreachable");
    restart_replicas(&incident);

    incident.section.cover_passage("| A clock error |", 3);
    repair_clock(&incident);

    incident
        .section
        .cover_passage("| A damaged or lost data directory |", 1);
    incident.cluster.nodes.kill_nodes(&FAULTY);
    damage_file(&incident, "data/state.redb");
    fs::rename(
        incident.get_path("replica-3/data"),
        incident.get_path("damaged"),
    )
    .unwrap();

    incident.section.cover_passage("| Recovering |", 2);
    incident
        .section
        .cover_passage("Empty a data directory only", 1);
    incident
        .cluster
        .nodes
        .kill_nodes(&[5, 6].map(Node::Replica));
    incident.cluster.nodes.start_nodes(&FAULTY).unwrap();
    wait_for_state(&incident, "recovering");
    incident
        .cluster
        .nodes
        .start_nodes(&[Node::Replica(5)])
        .unwrap();
    wait_for_state(&incident, "ready");
    restart_replicas(&incident);
    // The page names this command only to forbid it.
    incident.section.take_command("qlease init replica");

    incident
        .section
        .cover_passage("| A missing or damaged attestation key |", 3);
    incident.cluster.nodes.kill_nodes(&FAULTY);
    damage_file(&incident, "attestation.key");
    fs::remove_file(incident.get_path("replica-3/attestation.key")).unwrap();
    incident.cluster.nodes.start_nodes(&FAULTY).unwrap();
    wait_for_state(&incident, "stopped");
    incident.run_command("qlease cluster rotate-keys", 0);
    incident.wait_for_all_replicas();

    incident
        .section
        .cover_passage("| A damaged `attestation.newest-bundle.toml` |", 1);
    incident.cluster.nodes.kill_nodes(&FAULTY);
    damage_file(&incident, "attestation.newest-bundle.toml");
    incident.run_command("qlease cluster export-bundle", 0);
    fs::remove_file(incident.get_path("replica-3/attestation.newest-bundle.toml")).unwrap();
    restart_replicas(&incident);

    incident
        .section
        .cover_passage("| It cannot update its key directory |", 2);
    repair_key_directory(&incident);

    incident.section.cover_passage("| A lost identity key |", 1);
    replace_replica(&mut incident);

    incident.section.cover_passage("| A full disk |", 2);
    repair_full_disk(&incident);

    // The end of the remedy for a clock error. testing/system/test_clock_steps.py shows its effect.
    incident.run_command("qlease cluster rotate-keys", 0);
    incident.wait_for_all_replicas();

    incident
        .section
        .cover_passage("| No replica has a complete audit log |", 4);
    let backup_command = incident.section.take_command("qlease backup create");
    incident.assert_covered();
    // A host with few cores permits one cluster at a time.
    drop(incident);
    restore_after_audit_gap(&backup_command);
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn cloned_replica_is_reported_and_replaced() {
    let mut incident = Incident::start("A replica is compromised");
    incident.cluster.import_robots();
    incident.cluster.nodes.kill_nodes(&FAULTY);
    let directory = incident.get_path("clone");
    copy_directory(&incident.get_path("replica-3"), &directory);
    restart_replicas(&incident);
    let config_file = directory.join("config.toml");
    let config = fs::read_to_string(&config_file).unwrap();
    fs::write(&config_file, config.replace("replica-3", "clone")).unwrap();
    write_setting(&config_file, "listen_address", "127.0.0.1:7400");
    write_setting(&config_file, "monitoring_address", "127.0.0.1:7401");
    let mut command = Command::new(PROGRAM);
    command.args(["replica", "--config"]).arg(&config_file);
    let clone = ChildProcess::spawn(command, &directory.join("log")).unwrap();

    incident.section.cover_passage("1. Save", 4);
    let count_accusers = |status: &Value| {
        status["replicas"][3]["accused_by"]
            .as_array()
            .unwrap()
            .len()
    };
    incident.wait_for_status("three replicas accuse", |status| {
        count_accusers(status) >= 3
    });
    assert_contains(
        &incident.run_command("qlease status", 0),
        "duplicate_process",
    );
    assert_contains(
        &incident.cluster.run_command("doctor").stdout,
        "misbehaviour reported",
    );

    incident.section.cover_passage("2. Isolate", 1);
    drop(clone);
    replace_replica(&mut incident);

    incident.section.cover_passage("3. Restart", 1);
    for index in [0, 1, 2, 4, 5, 6] {
        incident.cluster.nodes.kill_nodes(&[Node::Replica(index)]);
        restart_replicas(&incident);
    }
    assert_eq!(count_accusers(&incident.cluster.run_for_json("status")), 0);

    // This is no remedy. The fault runner tests it.
    incident.section.cover_passage("cannot forge", 1);
    assert_eq!(incident.cluster.list_ids("--status active"), "r0 r1 r2 r3");
    incident.assert_covered();
}

#[track_caller]
fn wait_for_state(incident: &Incident, state: &str) {
    incident.wait_for_status(&format!("replica 3 is {state}"), |status| {
        status["replicas"][3]["state"] == state
    });
}

#[track_caller]
fn restart_replicas(incident: &Incident) {
    incident.cluster.nodes.start_all().unwrap();
    incident.wait_for_all_replicas();
}

/// Overwrites a file of the stopped replica, and checks that its start fails with the file's name.
#[track_caller]
fn damage_file(incident: &Incident, name: &str) {
    fs::write(incident.get_path("replica-3").join(name), [0xff; 8192]).unwrap();
    let output = incident.run_in_terminal(
        "timeout --foreground 10 qlease replica --config replica-3/config.toml",
        1,
    );
    assert_contains(&output, name.trim_start_matches("data/"));
}

/// Damages the same audit entry on all replicas of another cluster, which cannot be repaired.
fn restore_after_audit_gap(backup_command: &str) {
    let incident = Incident::start("A replica is down");
    incident.cluster.import_robots();
    let log_files = [0, 1, 2, 3, 4, 5, 6].map(|index| {
        fs::read_dir(incident.get_path(&format!("replica-{index}/data")))
            .unwrap()
            .map(Result::unwrap)
            .find(|entry| entry.file_name().to_string_lossy().starts_with("audit-"))
            .unwrap()
            .path()
    });
    let get_log_sizes = || {
        log_files
            .each_ref()
            .map(|path| path.metadata().unwrap().len())
    };
    let offset = get_log_sizes().into_iter().max().unwrap() as usize - 100;
    incident.run_in_terminal("qlease robot revoke r0 --reason test", 0);
    wait_until("all replicas have the entry", || {
        get_log_sizes().windows(2).all(|pair| pair[0] == pair[1])
    });
    let replicas = [0, 1, 2, 3, 4, 5, 6].map(Node::Replica);
    incident.cluster.nodes.kill_nodes(&replicas);
    for path in &log_files {
        let mut content = fs::read(path).unwrap();
        content[offset] ^= 1;
        fs::write(path, content).unwrap();
    }
    incident.cluster.nodes.start_all().unwrap();
    incident.wait_for_status("the gap is reported", |status| {
        status["has_quorum"] == true && status.to_string().contains("complete audit log")
    });
    incident.run_in_terminal("qlease robot revoke r1 --reason test --timeout 60", 0);
    incident.run_in_terminal(backup_command, 0);

    let new_cluster = incident.cluster.restore_backup("state.archive");
    assert_eq!(new_cluster.list_ids("--status revoked"), "r0 r1");
    assert_eq!(new_cluster.list_ids("--status active"), "r2 r3");
}

/// Follows the steps to which the runbook links.
fn replace_replica(incident: &mut Incident) {
    incident.cluster.nodes.kill_nodes(&FAULTY);
    fs::remove_dir_all(incident.get_path("replica-3")).unwrap();
    incident.run_in_terminal("qlease keygen replica --out-dir replica-3", 0);
    incident.set_placeholder("ID", "3");
    incident.set_placeholder("replica.pub", "replica-3/replica.pub");
    incident.set_placeholder("trust-bundle.toml", "replica-3/node-trust-bundle.toml");
    let mut steps = Section::new(DEPLOYMENT, "Replace a replica");
    for prefix in [
        "qlease cluster replace-replica",
        "qlease cluster export-bundle",
    ] {
        incident.run_in_terminal(&steps.take_command(prefix), 0);
    }
    restart_replicas(incident);
}

/// A host whose wall clock is ahead by this many microseconds. No namespace isolates that clock.
struct ClockOffset(AtomicU64);

impl Environment for ClockOffset {
    fn read_clocks(&self) -> ClockReading {
        let mut reading = qlease_clock::read_clocks();
        reading.wall.0 += self.0.load(Ordering::Relaxed);
        reading
    }
}

fn repair_clock(incident: &Incident) {
    incident.cluster.nodes.kill_nodes(&FAULTY);
    let config = ReplicaConfig::load(&incident.get_path("replica-3/config.toml")).unwrap();
    let offset = Arc::new(ClockOffset(AtomicU64::new(0)));
    let (shutdown_sender, shutdown) = tokio::sync::oneshot::channel::<()>();
    let environment = Arc::clone(&offset);
    let replica = std::thread::spawn(move || {
        let run = qlease_replica::run_until(&config, environment, async { drop(shutdown.await) });
        tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(run)
            .unwrap();
    });
    wait_for_state(incident, "ready");
    offset.0.store(3_600_000_000, Ordering::Relaxed);
    wait_for_state(incident, "stopped");
    let output = incident.cluster.run_command("doctor");
    assert_contains(&output.stdout, "Synchronize the named clocks");
    offset.0.store(0, Ordering::Relaxed);
    wait_for_state(incident, "ready");
    drop(shutdown_sender);
    replica.join().unwrap();
    restart_replicas(incident);
}

fn repair_key_directory(incident: &Incident) {
    incident.cluster.nodes.kill_nodes(&FAULTY);
    let key_disk = Mount::create_small_disk(&incident.get_path("replica-3"));
    let _data_disk = Mount::create_small_disk(&incident.get_path("replica-3/data"));
    restart_replicas(incident);
    key_disk.fill_disk();
    incident
        .cluster
        .wait_until_success("cluster rotate-keys --yes");
    incident.wait_for_status("replica 3 names its key directory", |status| {
        status["replicas"][3]["problem"]
            .to_string()
            .contains("cannot update its key directory")
    });
    key_disk.free_space();
    incident.wait_for_all_replicas();
}

fn repair_full_disk(incident: &Incident) {
    let cluster = &incident.cluster;
    cluster.nodes.kill_nodes(&FAULTY);
    let disk = Mount::create_small_disk(&incident.get_path("replica-3/data"));
    restart_replicas(incident);
    let padding_file = incident.get_path("replica-3/data/other-data");
    fs::write(&padding_file, vec![0; 52 << 20]).unwrap();
    incident.wait_for_status("the disk of replica 3 is low", |status| {
        status["disks"][3]["replica_id"] == 3 && status["disks"][3]["is_low"] == true
    });
    assert_contains(
        &cluster.run_command("status").stderr,
        "enlarge the disk of replica 3",
    );
    for command in ["doctor", "doctor replica-3/config.toml"] {
        assert_contains(&cluster.run_command(command).stdout, "Enlarge the disk");
    }
    fs::remove_file(padding_file).unwrap();
    disk.fill_disk();
    let rows: Vec<_> = (0..20_000)
        .map(|index| format!("r{index},north,dock,{index:064}\n"))
        .collect();
    cluster.write_file(
        "robots.csv",
        &format!("id,site,zones,key_hash\n{}", rows.concat()),
    );
    cluster.run_for_json("robot import robots.csv --yes");
    wait_until("replica 3 exits", || {
        cluster.nodes.get_pid(FAULTY[0]).is_none()
    });
    let log = fs::read_to_string(incident.get_path("replica-3/output.log")).unwrap();
    assert_contains(&log, "No space left");
    assert_contains(
        &incident.run_in_terminal("qlease doctor replica-3/config.toml", 1),
        "No space left",
    );
    disk.free_space();
    // The test restarts the replica as the unit would, however often it has failed.
    assert_contains(REPLICA_UNIT, "\nRestart=");
    assert_contains(REPLICA_UNIT, "\nStartLimitIntervalSec=0");
    restart_replicas(incident);
    incident.wait_for_status("replica 3 has caught up", |status| {
        status["replicas"][3]["lag"] == 0
    });
}
