"""recover.yml: its guards, its interruption, and its choice among damaged and outdated disks."""

from functools import partial
from itertools import permutations
from pathlib import Path

import pytest

from .harness import Sandbox, wait_until
from .harness.hosts import BUNDLE_FILE, NETWORK, Hosts

DATA_DIRECTORY = "/var/lib/qlease/data"
COMPLETENESS_CLAIM = "includes every acknowledged decision"

pytestmark = pytest.mark.timeout(1500)


@pytest.fixture
def hosts(sandbox: Sandbox) -> Hosts:
    """Four replicas, with the robot amr-1."""
    hosts = Hosts(sandbox, replica_count=4)
    hosts.import_robots(["amr-1"])
    return hosts


def mount_data_directory(hosts: Hosts, host: int) -> None:
    hosts.run_on_host(
        host,
        """systemctl stop qlease-replica; cd /var/lib/qlease; mv data original; mkdir data
        mount -t tmpfs tmpfs data; cp -a original/. data; rm -r original
        systemctl start qlease-replica""",
    )
    hosts.wait_for_replicas(len(hosts.replica_hosts))


def save_data_directory(hosts: Hosts, host: int) -> None:
    hosts.run_on_host(host, f"systemctl stop qlease-replica; cp -a {DATA_DIRECTORY} /var/old")
    hosts.control_replicas("start", [host])
    hosts.wait_for_replicas(4)


def roll_back_data_directory(hosts: Hosts, host: int) -> None:
    hosts.delete_data_directories([host])
    hosts.run_on_host(host, f"cp -a /var/old {DATA_DIRECTORY}")


def has_selected_backup(hosts: Hosts) -> bool:
    selection_file = Path(f"fleet/lost-{hosts.cluster_id}/backup.json")
    return selection_file.exists() or "PLAY [Remove the servers" in hosts.playbook.read_log()


def has_removed_bundle() -> bool:
    return not BUNDLE_FILE.exists()


def test_failed_guard_stops_nothing(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox, gateway_hosts=(8, 9))
    agent = hosts.start_agent()
    # Any fault that fails one replica's host in select-user.yml has this effect.
    hosts.run_on_host(7, "mv /usr/bin/python3 /usr/bin/python3.disabled")
    hosts.run_playbook("recover.yml")
    assert hosts.count_ready_gateways() == 2 and BUNDLE_FILE.exists()
    agent.wait_for_lease()


def test_partitioned_cluster_is_not_replaced(hosts: Hosts) -> None:
    for host, peer in permutations(hosts.replica_hosts, 2):
        hosts.run_on_host(host, f"ip route add blackhole {NETWORK}.{peer}")
    hosts.wait_for_replicas(0)
    assert hosts.run_playbook("recover.yml") != 0
    assert "still has the state" in hosts.describe_first_failure()


def test_each_run_checks_the_guards(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox, replica_count=4, gateway_hosts=(5,))
    mount_data_directory(hosts, 1)
    hosts.import_robots(["amr-1"])

    # After an abandoned run, the cluster is healthy again.
    hosts.control_replicas("stop", [3, 4])
    hosts.interrupt_recovery(partial(has_selected_backup, hosts))
    hosts.control_replicas("start", hosts.replica_hosts)
    hosts.wait_for_replicas(4)
    assert hosts.run_playbook("recover.yml") != 0
    assert hosts.count_ready_replicas() == 4

    # A replica is unreachable.
    hosts.delete_data_directories([3, 4])
    hosts.control_replicas("start", [3, 4])
    hidden_file = hosts.get_route_file(4).rename("hidden-route")
    assert hosts.run_playbook("recover.yml") != 0
    hosts.run_on_host(1, "systemctl is-active qlease-replica")
    hosts.run_on_host(5, "systemctl is-active qlease-gateway")
    hidden_file.rename(hosts.get_route_file(4))

    # A run resumes after the data was moved.
    hosts.interrupt_recovery(has_removed_bundle)
    assert hosts.run_playbook("recover.yml") == 0
    assert hosts.confirm_robots() == {"amr-1": "active"}

    # A replica is back in the old cluster.
    for host in 2, 5:
        hosts.run_on_host(host, "cp /var/lib/qlease/lost-*/trust-bundle.toml /etc/qlease")
    assert hosts.run_playbook("recover.yml") != 0
    assert "has the old trust bundle" in hosts.describe_first_failure()


def test_deployment_during_recovery_drops_no_operator(hosts: Hosts) -> None:
    hosts.run_qlease("keygen operator --out-dir eva")
    hosts.submit_change("operator add eva --public-key eva/operator.pub --role administrator")
    hosts.delete_data_directories([3, 4])
    hosts.interrupt_recovery(has_removed_bundle)
    assert has_removed_bundle(), "recover.yml created the cluster before the interruption"
    hosts.run_playbook("deploy.yml")
    if hosts.run_playbook("recover.yml") == 0:
        assert "eva" in hosts.run_qlease("operator list").stdout
    else:
        assert "eva" in hosts.playbook.read_log()


def test_selection_of_abandoned_run_is_not_reused(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox)
    hosts.import_robots(["amr-1"])
    hosts.control_replicas("stop", [5, 6, 7])
    hosts.interrupt_recovery(partial(has_selected_backup, hosts))
    hosts.control_replicas("start", hosts.replica_hosts)
    hosts.wait_for_replicas(7)
    hosts.submit_change("robot revoke amr-1")
    hosts.import_robots(["amr-2"])
    hosts.delete_data_directories([4, 5, 6, 7])
    assert hosts.run_playbook("recover.yml", qlease_assume_no_later_revocations=True) == 0
    assert hosts.get_robot_statuses() == {"amr-1": "revoked", "amr-2": "active"}


def test_signature_suite_is_kept(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox, replica_count=4, suite="fn-dsa-512")
    hosts.delete_data_directories([3, 4])
    assert hosts.run_playbook("recover.yml") == 0
    bundle = BUNDLE_FILE.read_text()
    assert hosts.cluster_id not in bundle and '\nsuite = "fn-dsa-512"' in bundle


def test_damaged_directory_does_not_count(hosts: Hosts) -> None:
    hosts.delete_data_directories([3, 4])
    hosts.control_replicas("stop", [2])
    hosts.run_on_host(2, f'printf damaged >>"$(ls {DATA_DIRECTORY}/commits-*.log | tail -n 1)"')
    assert hosts.run_playbook("recover.yml") == 0
    assert hosts.confirm_robots() == {"amr-1": "active"}
    assert COMPLETENESS_CLAIM not in hosts.playbook.read_log()


def test_directories_that_are_older_than_a_backup_do_not_count(hosts: Hosts) -> None:
    for host in 1, 2:
        save_data_directory(hosts, host)
    hosts.import_robots(["amr-2"])
    hosts.run_qlease("backup create --out last.archive")
    hosts.submit_change("robot revoke amr-1")
    hosts.delete_data_directories([3, 4])
    for host in 1, 2:
        roll_back_data_directory(hosts, host)
    assert hosts.run_playbook("recover.yml", qlease_backup_files=["last.archive"]) == 0
    assert "active" not in hosts.get_robot_statuses().values()
    assert COMPLETENESS_CLAIM not in hosts.playbook.read_log()


def test_directories_that_lack_a_revocation_activate_no_robot(hosts: Hosts) -> None:
    """The first replica is down during the revocation, and the second is rolled back."""
    save_data_directory(hosts, 2)
    hosts.control_replicas("stop", [1])
    hosts.submit_change("robot revoke amr-1")
    hosts.delete_data_directories([3, 4])
    roll_back_data_directory(hosts, 2)
    assert hosts.run_playbook("recover.yml") == 0
    assert hosts.get_robot_statuses()["amr-1"] != "active"


def test_data_directories_can_be_mount_points(hosts: Hosts) -> None:
    for host in 1, 2:
        mount_data_directory(hosts, host)
    hosts.delete_data_directories([3, 4])
    assert hosts.run_playbook("recover.yml") == 0
    assert hosts.confirm_robots() == {"amr-1": "active"}


def test_backup_of_earlier_epoch_is_restored(hosts: Hosts) -> None:
    hosts.run_qlease("backup create --out nightly.archive")
    Path("first-bundle.toml").write_text(BUNDLE_FILE.read_text())
    command = "cluster rotate-keys"
    wait_until(lambda: not hosts.submit_change(command, check=False).returncode, command, 90)
    hosts.run_qlease("cluster export-bundle --out", BUNDLE_FILE)
    hosts.delete_data_directories(hosts.replica_hosts)
    exit_code = hosts.run_playbook(
        "recover.yml",
        qlease_backup_files=["nightly.archive"],
        qlease_backup_trust_bundle_file="first-bundle.toml",
    )
    assert exit_code == 0
    assert hosts.get_robot_statuses() == {"amr-1": "revoked"}


def test_backup_from_before_a_replacement_is_extended(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox)
    hosts.import_robots(["amr-1"])
    hosts.run_qlease("backup create --out nightly.archive")
    hosts.replace_replica(7, BUNDLE_FILE)
    hosts.submit_change("robot revoke amr-1")
    hosts.delete_data_directories([4, 5, 6, 7])
    exit_code = hosts.run_playbook(
        "recover.yml",
        qlease_assume_no_later_revocations=True,
        qlease_backup_files=[str(Path("nightly.archive").resolve())],
    )
    assert exit_code == 0
    assert hosts.get_robot_statuses() == {"amr-1": "revoked"}


def test_pruned_directories_extend_the_backup(hosts: Hosts) -> None:
    hosts.run_qlease("audit export --out pruned.archive")
    hosts.submit_change("audit prune --archive pruned.archive")
    hosts.import_robots(["amr-2"])
    hosts.submit_change("robot revoke amr-1")
    hosts.delete_data_directories([3, 4])
    assert hosts.run_playbook("recover.yml", qlease_backup_files=["pruned.archive"]) == 0
    assert COMPLETENESS_CLAIM in hosts.playbook.read_log()
    assert hosts.confirm_robots() == {"amr-1": "revoked", "amr-2": "active"}


def test_surviving_disk_is_read_in_a_new_host(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox, replica_count=4, host_count=5)
    hosts.import_robots(["amr-1"])
    hosts.delete_data_directories([3, 4])
    hosts.control_replicas("stop", [2])
    archive = hosts.run_on_host(2, "tar -C /var/lib -cz qlease | base64").stdout
    hosts.disconnect_host(2)
    hosts.run_on_host(5, "base64 -d | tar -C /var/lib -xz", input_text=archive)
    hosts.replica_hosts[1] = 5
    hosts.generate_files()
    assert hosts.run_playbook("recover.yml") == 0
    assert hosts.confirm_robots() == {"amr-1": "active"}
    hosts.wait_for_replicas(4)
