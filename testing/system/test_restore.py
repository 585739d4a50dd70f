"""Backups, and clusters that start from one."""

import json
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from .harness import REPOSITORY, Cluster, OffsetClock, Sandbox, run_command, wait_until

FIXTURES = REPOSITORY / "crates/server/replica/tests/fixtures"


def restore_cluster(sandbox: Sandbox, name: str, bundle: Path, *arguments: object) -> Cluster:
    """Starts a cluster with a new administrator from the files and options in `arguments`."""
    options = ["--single-cluster", "--backup-trust-bundle", bundle, "--backup", *arguments]
    cluster = Cluster(sandbox, name, init_options=map(str, options))
    cluster.start_replicas()
    return cluster


def kill_replicas(cluster: Cluster) -> None:
    for replica in cluster.replicas:
        if replica.is_running():
            replica.kill_process()


def confirm_robots(cluster: Cluster) -> None:
    cluster.submit_change(
        "robot reinstate --ids-from", cluster.directory / "unconfirmed-robots.txt"
    )


def create_offline_backup(cluster: Cluster, name: str, count: int) -> dict[str, str]:
    kill_replicas(cluster)
    directories = [replica.directory / "data" for replica in cluster.replicas[:count]]
    report: dict[str, str] = cluster.read_json(
        "backup create --out", name, "--data-dir", *directories
    )
    return report


def replace_disk(cluster: Cluster) -> None:
    """Empties one data directory, and waits until that replica has the whole log again."""
    replica = cluster.replicas[0]
    replica.kill_process()
    shutil.rmtree(replica.directory / "data")
    cluster.start_replicas()


@pytest.mark.parametrize("fixture", sorted(path.name for path in FIXTURES.iterdir()))
def test_backup_of_each_release_restores(sandbox: Sandbox, fixture: str) -> None:
    directory = FIXTURES / fixture
    bundle, backup = directory / "trust-bundle.toml", directory / "backup.archive"
    cluster = restore_cluster(sandbox, "new", bundle, backup, "--assume-no-later-revocations")
    expected_robots = json.loads((directory / "robots.json").read_text())
    for expected, actual in zip(expected_robots, cluster.read_json("robot list"), strict=True):
        assert {key: actual[key] for key in expected} == expected
    robot_id = next(robot["id"] for robot in expected_robots if robot["status"] == "active")
    cluster.submit_change("robot revoke", robot_id)
    cluster.run_qlease("audit export --out new.archive")
    source = cluster.read_json("backup verify", backup, "--trust-bundle", bundle)
    assert (
        cluster.read_json("audit verify new.archive")["decision_count"] > source["decision_count"]
    )


def test_restored_cluster_continues_the_log_and_is_restored_again(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3"])
    cluster.run_qlease("robot revoke amr-1 --reason stolen --yes")
    (gateway,) = cluster.start_gateways(1)
    cluster.run_qlease("robot join-token create --site north --zone dock --out north.token")
    wait_until(
        lambda: cluster.run_qlease("cluster rotate-keys --yes", check=False).returncode == 0,
        "a rotation",
    )
    cluster.run_qlease("backup create --out first")
    cluster.submit_change("robot revoke amr-2")
    decisions = cluster.read_json("audit list --from 1")
    cluster.run_qlease("backup create --out second --after first")
    gateway.kill_process()
    kill_replicas(cluster)

    second = restore_cluster(cluster.sandbox, "second-cluster", cluster.trust_bundle_file, "first")
    assert set(second.get_robot_statuses().values()) == {"revoked"}
    restored = second.read_json("audit list --from 1")
    inherited = [decision for decision in restored if decision["author"] != "(restore)"]
    assert inherited == [
        decision for decision in decisions if decision["sequence"] < len(decisions)
    ]
    assert [token["state"] for token in second.read_json("robot join-token list")] == ["revoked"]
    result = second.run_qlease("backup create --out third --after first", check=False)
    assert "another cluster" in result.stderr
    confirm_robots(second)
    assert second.get_robot_statuses() == {"amr-1": "revoked", "amr-2": "active", "amr-3": "active"}
    assert "stolen" in second.run_qlease("robot explain amr-1", check=False).stdout

    difference = second.read_json(
        "backup diff first second --trust-bundle", cluster.trust_bundle_file
    )
    assert [decision["sequence"] for decision in difference["decisions"]] == [len(decisions)]
    (command,) = difference["commands"]
    second.run_qlease(command.removeprefix("qlease"), "--yes")
    expected = {"amr-1": "revoked", "amr-2": "revoked", "amr-3": "active"}
    assert second.get_robot_statuses() == expected

    replace_disk(second)
    create_offline_backup(second, "offline", 1)
    third = restore_cluster(cluster.sandbox, "third-cluster", second.trust_bundle_file, "offline")
    confirm_robots(third)
    assert third.get_robot_statuses() == expected
    third.start_gateways()
    third.start_agents("amr-4")
    third.run_qlease("audit export --out audit")
    assert third.read_json("audit verify audit")["robot_count"] == 4


def test_cluster_without_an_audit_entry_is_backed_up_and_restored(cluster: Cluster) -> None:
    # The state has several pages.
    cluster.import_robots(f"amr-{index}" for index in range(12_000))
    cluster.run_qlease("robot revoke amr-1 --reason unique-reason --yes")
    digest = cluster.read_json("audit list --robot amr-1 --reason unique")[0]["digest"]
    cluster.submit_change("robot revoke amr-2")
    cluster.run_qlease("backup create --out whole")
    paths = [next(replica.directory.glob("data/audit-*.log")) for replica in cluster.replicas]
    wait_until(lambda: len({path.stat().st_size for path in paths}) == 1, "equal logs")
    kill_replicas(cluster)
    for path in paths:
        path.write_bytes(path.read_bytes().replace(b"unique-reason", b"damaged-bytes"))
    for replica in cluster.replicas:
        replica.start_process()
    cluster.submit_change("robot revoke amr-3")

    result = cluster.run_qlease("backup create --out whole --timeout 2", check=False)
    assert result.returncode != 0 and "--without-log" in result.stderr
    assert "without the log" in cluster.run_qlease("backup create --out state --timeout 2").stderr
    cluster.submit_change("robot revoke amr-4")
    cluster.run_qlease("backup create --out increment --after state")
    statuses = cluster.get_robot_statuses()
    kill_replicas(cluster)

    second = restore_cluster(
        cluster.sandbox, "second", cluster.trust_bundle_file, "state", "increment"
    )
    confirm_robots(second)
    assert second.get_robot_statuses() == statuses
    first_sequence = (
        second.read_json("backup verify state --trust-bundle", cluster.trust_bundle_file)[
            "decision_count"
        ]
        + 1
    )
    assert (
        min(decision["sequence"] for decision in second.read_json("audit list --from 1"))
        == first_sequence
    )
    assert second.read_json("audit list --robot amr-1") == []
    assert len(second.read_json("audit list --robot amr-4")) == 1
    assert second.read_json("robot explain amr-1", check=False)["robot"]["status"] == "revoked"
    assert second.submit_change("robot reinstate amr-1 amr-2", check=False).returncode != 0
    second.submit_change("robot reinstate --revoked-by", digest)
    second.submit_change("robot reinstate amr-2")
    statuses |= {"amr-1": "active", "amr-2": "active"}

    replace_disk(second)
    online = second.read_json("backup create --out online")
    assert create_offline_backup(second, "offline", 1)["log_hash"] == online["log_hash"]
    third = restore_cluster(
        cluster.sandbox,
        "third",
        second.trust_bundle_file,
        "offline",
        "--assume-no-later-revocations",
    )
    assert third.get_robot_statuses() == statuses


@pytest.mark.parametrize("directory_count", [0, 1])
def test_backup_ends_before_the_first_revocation_that_it_lacks(
    cluster: Cluster, directory_count: int
) -> None:
    start_time = datetime.now(UTC)
    cluster.import_robots(["amr-1", "amr-2"])
    author = cluster.copy_operator("fast")
    clock = OffsetClock(cluster.sandbox)
    clock.set_offset(3600)
    author.environment |= clock.environment
    author.submit_change("robot label amr-2 --set=model=x2")
    if directory_count:
        create_offline_backup(cluster, "backup", directory_count)
    else:
        cluster.run_qlease("backup create --out backup")
    later_time = datetime.now(UTC)
    end_time = datetime.fromisoformat(cluster.read_json("backup verify backup")["ends_at"])
    assert start_time - timedelta(seconds=2) < end_time < later_time


def test_replica_refuses_a_damaged_genesis_file_and_is_initialized_afterwards(
    cluster: Cluster,
) -> None:
    cluster.import_robots(["amr-1"])
    cluster.run_qlease("backup create --out backup")
    kill_replicas(cluster)
    options = [
        "--single-cluster",
        "--backup=backup",
        f"--backup-trust-bundle={cluster.trust_bundle_file}",
    ]
    second = Cluster(cluster.sandbox, "second", init_options=options)
    replica, genesis_file = second.replicas[0], second.directory / "genesis.bin"
    shutil.rmtree(replica.directory / "data")
    next(replica.directory.glob("*initialized*")).unlink()
    content = genesis_file.read_bytes()
    command = "init replica --config", replica.config_file, "--genesis"
    state_hash = bytes.fromhex(second.run_qlease(*command, genesis_file).stdout.split()[-1])
    shutil.rmtree(replica.directory / "data")
    next(replica.directory.glob("*initialized*")).unlink()
    for damaged, message in [
        (content[:-1], "truncated"),
        (content.replace(state_hash, bytes(32)), "another state"),
    ]:
        Path("damaged.bin").write_bytes(damaged)
        result = second.run_qlease(*command, "damaged.bin", check=False)
        assert message in result.stderr
    second.initialize_replica(replica)
    second.start_replicas()
    assert second.get_robot_statuses() == {"amr-1": "revoked"}


def test_backup_succeeds_in_a_directory_that_cannot_be_synced(shared_cluster: Cluster) -> None:
    share = Path("share").resolve()
    share.mkdir()
    tracer = ["strace", "-f", "-otrace", f"-P{share}", "-einject=fsync,fdatasync:error=EINVAL"]
    command = [shared_cluster.program, "backup", "create", f"--out={share}/daily.archive"]
    run_command(*tracer, *command, environment=shared_cluster.environment)
    assert "INJECTED" in Path("trace").read_text()
    shared_cluster.run_qlease("backup verify", share / "daily.archive")
