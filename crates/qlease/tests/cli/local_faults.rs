//! Servers outlive signals, idle connections, a lack of file descriptors and lost attestation keys.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use qlease_cluster::{ChildProcess, Node};
use qlease_fixtures::{wait_for_ok, wait_until};

use crate::harness::{PROGRAM, TestCluster};

const TIMEOUT: Duration = Duration::from_secs(60);

fn read_readiness(address: SocketAddr) -> std::io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
    std::io::read_to_string(stream)
}

#[track_caller]
fn wait_for_readiness(cluster: &TestCluster, node: Node, expected: &str) {
    let address = cluster.nodes.get_monitoring_address(node);
    wait_for_ok(|| match read_readiness(address) {
        Ok(text) if text.contains(expected) => Ok(()),
        response => Err(format!("{node:?}: {response:?}")),
    });
}

fn open_connections(address: SocketAddr, connection_count: usize) -> Vec<TcpStream> {
    Vec::from_iter(
        (0..connection_count).map(|_| TcpStream::connect_timeout(&address, TIMEOUT).unwrap()),
    )
}

#[track_caller]
fn assert_descriptor_count_below(pid: u32, limit: usize) {
    let descriptor_count = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    assert!(
        descriptor_count < limit,
        "descriptor_count is {descriptor_count}, expected below {limit}"
    );
}

fn restart_with_file_limit(cluster: &TestCluster, node: Node, file_count_max: u32) -> ChildProcess {
    cluster.nodes.kill_nodes(&[node]);
    let layout = cluster.nodes.get_layout();
    let mut command = Command::new("sh");
    let script = format!("ulimit -n {file_count_max} && exec \"$0\" replica --config \"$1\"");
    command
        .args(["-c", &script, PROGRAM])
        .arg(layout.get_config_file(node));
    let process = ChildProcess::spawn(command, &layout.get_log_file(node)).unwrap();
    wait_for_readiness(cluster, node, "200 OK");
    process
}

#[test]
#[ignore = "takes over 10 s"]
fn every_server_is_ready_after_a_key_rotation_despite_a_local_fault() {
    let cluster = TestCluster::start();
    let get_path = |node, name| {
        cluster
            .nodes
            .get_layout()
            .get_node_directory(node)
            .join(name)
    };
    let [limited, keyless, blocked, flooded] = [0, 1, 2, 3].map(Node::Replica);
    for &node in cluster.nodes.get_nodes() {
        wait_for_readiness(&cluster, node, "200 OK");
        let script = format!("kill -HUP {}", cluster.nodes.get_pid(node).unwrap());
        assert!(
            Command::new("sh")
                .args(["-c", &script])
                .status()
                .unwrap()
                .success()
        );
    }

    let idle_connections = open_connections(cluster.nodes.get_monitoring_address(flooded), 300);
    wait_for_readiness(&cluster, flooded, "200 OK");
    assert_descriptor_count_below(cluster.nodes.get_pid(flooded).unwrap(), 150);

    cluster.nodes.kill_nodes(&[keyless]);
    for entry in fs::read_dir(get_path(keyless, ""))
        .unwrap()
        .map(Result::unwrap)
    {
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with("attestation.key")
        {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.nodes.start_nodes(&[keyless]).unwrap();

    let first_key_file = get_path(limited, "attestation.key");
    fs::set_permissions(&first_key_file, Permissions::from_mode(0o440)).unwrap();
    let process = restart_with_file_limit(&cluster, limited, 200);
    let handshakes = open_connections(cluster.nodes.get_address(limited), 250);
    handshakes[0]
        .set_read_timeout(Some(Duration::from_millis(20)))
        .unwrap();
    wait_until("the oldest handshake is closed", || {
        let is_closed = handshakes[0].peek(&mut [0]).is_ok();
        if !is_closed {
            assert_descriptor_count_below(process.get_pid(), 190);
        }
        is_closed
    });

    // A directory under this name makes the erasure of the retired key fail, even for root.
    let erasure_path = get_path(blocked, "attestation.key.erasing");
    fs::create_dir(&erasure_path).unwrap();
    cluster.wait_until_success("cluster rotate-keys --yes");
    wait_for_readiness(&cluster, blocked, "503");
    let status = cluster.run_command("status").stdout;
    assert!(
        status.contains("cannot update its key directory"),
        "{status}"
    );
    fs::remove_dir(erasure_path).unwrap();
    // The first rotation may have preceded the registration of the keyless replica's new key.
    cluster.wait_until_success("cluster rotate-keys --yes");

    for &node in cluster.nodes.get_nodes() {
        wait_for_readiness(&cluster, node, "200 OK");
    }
    drop(handshakes);
    assert!(!first_key_file.exists() && !get_path(blocked, "attestation.key").exists());
    for mut stream in idle_connections {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
}

#[test]
fn status_names_lost_disks_until_the_data_directories_return() {
    let cluster = TestCluster::start();
    let nodes = [0, 1, 2, 3].map(Node::Replica);
    let list_paths = |name| {
        [0, 1, 2, 3].map(|index| {
            cluster
                .directory
                .path()
                .join(format!("replica-{index}/{name}"))
        })
    };
    cluster.nodes.kill_nodes(&nodes);
    for (data_path, saved_path) in list_paths("data").iter().zip(list_paths("saved")) {
        fs::rename(data_path, saved_path).unwrap();
    }
    cluster.nodes.start_nodes(&nodes).unwrap();
    for node in nodes {
        wait_for_readiness(&cluster, node, "503");
    }
    cluster.run_command("status").assert_failure(
        5,
        "4 replicas report an empty or rolled-back data directory",
    );

    cluster.nodes.kill_nodes(&nodes);
    for (data_path, saved_path) in list_paths("data").iter().zip(list_paths("saved")) {
        fs::remove_dir_all(data_path).unwrap();
        fs::rename(saved_path, data_path).unwrap();
    }
    cluster.nodes.start_nodes(&nodes).unwrap();
    cluster.wait_until_success("status");
}
