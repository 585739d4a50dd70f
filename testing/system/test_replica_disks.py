"""Damaged, full and missing data directories of replicas."""

import os
import re
import shutil
from pathlib import Path

import pytest

from .harness import (
    QLEASE,
    Cluster,
    Sandbox,
    assert_holds,
    poll_until,
    run_command,
    update_config,
    wait_until,
)
from .harness.replicas import (
    find_last_segment,
    flip_bit,
    import_numbered_robots,
    read_status,
    start_servers,
    stop_servers,
    wait_for_equal_audit_logs,
    wait_for_gauge,
    wait_for_ready_count,
)


def test_damaged_segment_header_causes_no_endless_repair(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox)
    cluster.start_replicas()
    intact, damaged = (find_last_segment(cluster.replicas[index]) for index in (0, 6))
    # A replica reads the header again only in a second segment, so this precedes the first read.
    flip_bit(damaged, 5)
    cluster.create_site("north")
    import_numbered_robots(cluster, 1)
    wait_for_equal_audit_logs(cluster)
    cluster.run_qlease("robot show robot-1 --timeout 60")
    size_max = 20 * intact.stat().st_size
    assert_holds(lambda: damaged.stat().st_size <= size_max, "the segment stays small", 15)


def test_replica_restarts_after_repair_of_first_audit_block(cluster: Cluster) -> None:
    import_numbered_robots(cluster, 100)
    wait_for_equal_audit_logs(cluster)
    replica = cluster.replicas[6]

    def read_history() -> bool:
        cluster.run_qlease("robot explain robot-1 --timeout 60")
        return "the audit log is damaged" in replica.read_log()

    # The replica reads the header once, at its first read of an entry.
    for _ in range(5):
        read_history()
    with find_last_segment(replica).open("r+b") as file:
        file.write(bytes(4096))
    wait_until(read_history, "the replica finds the damage")
    replica.wait_for_log("the audit log is complete")
    replica.wait_for_readiness()
    replica.restart_process()
    replica.wait_for_readiness()


def test_read_of_damaged_entries_ends_no_replica(cluster: Cluster) -> None:
    import_numbered_robots(cluster)
    offsets = []
    for index in range(3):
        cluster.submit_change(f"robot revoke robot-{index + 1}")
        offsets.append(wait_for_equal_audit_logs(cluster) - 100)
    for replica, offset in zip(cluster.replicas[:3], offsets, strict=True):
        flip_bit(find_last_segment(replica), offset)
    cluster.submit_change("robot revoke robot-4")
    cluster.run_qlease("audit list", check=False)
    assert_holds(lambda: all(r.is_running() for r in cluster.replicas), "all replicas run", 3)
    cluster.submit_change("robot revoke robot-5")


def test_replacement_works_although_no_replica_has_an_audit_entry(cluster: Cluster) -> None:
    import_numbered_robots(cluster)
    offset = wait_for_equal_audit_logs(cluster) - 100
    cluster.submit_change("robot revoke robot-1")
    wait_for_equal_audit_logs(cluster)
    stop_servers(cluster.replicas)
    for replica in cluster.replicas:
        flip_bit(find_last_segment(replica), offset)
    start_servers(cluster.replicas)
    cluster.submit_change("robot revoke robot-2")

    def is_gap_reported() -> bool:
        return "complete audit log" in str(read_status(cluster))

    wait_until(is_gap_reported, "the status names the gap")
    successor = cluster.replace_replica(6)
    cluster.run_qlease("cluster export-bundle --timeout 60 --out", successor.directory / "new.toml")
    update_config(successor.config_file, trust_bundle_file="new.toml")
    cluster.replicas[6].stop_process()
    successor.start_process()
    wait_for_gauge(successor, "active")
    stop_servers(cluster.replicas[:2])
    cluster.submit_change("robot revoke robot-3")
    wait_until(is_gap_reported, "the status names the gap", 30)


def test_truncated_database_causes_no_panic(cluster: Cluster) -> None:
    import_numbered_robots(cluster)
    replica = cluster.replicas[0]
    replica.kill_process()
    database_file = replica.directory / "data/state.redb"
    os.truncate(database_file, database_file.stat().st_size - 4096)
    replica.start_process()
    wait_until(lambda: not replica.is_running() or replica.is_ready(), "the start ends")
    assert replica.popen.poll() not in (101, -6), replica.read_log()[-300:]


@pytest.mark.parametrize("vote_files", [["votes.log"], ["votes.log", "votes.copy"]])
def test_truncated_logs_lose_no_revocation(cluster: Cluster, vote_files: list[str]) -> None:
    import_numbered_robots(cluster)
    replicas = cluster.replicas
    stop_servers(replicas[5:])
    cluster.submit_change("robot revoke robot-1")
    stop_servers(replicas[:5], should_kill=True)
    for replica in replicas[:3]:
        commit_file = find_last_segment(replica, "commits")
        os.truncate(commit_file, commit_file.stat().st_size - 1)
        for name in vote_files:
            os.truncate(replica.directory / "data" / name, 4096)
    start_servers(replicas[:3] + replicas[5:])
    if poll_until(lambda: read_status(cluster).get("ready_count") == 5, 15):
        cluster.submit_change("robot revoke robot-2", check=False)
    cluster.start_replicas()
    assert cluster.get_robot_statuses()["robot-1"] == "revoked"


def test_damaged_salt_of_vote_log_causes_no_equivocation(cluster: Cluster) -> None:
    import_numbered_robots(cluster)
    proposer_id = read_status(cluster)["replicas"][0]["status"]["proposer"]
    replicas = cluster.replicas[proposer_id:] + cluster.replicas[:proposer_id]
    stop_servers(replicas[4:])
    cluster.run_qlease("robot revoke robot-1 --reason test --yes --timeout 3", check=False)
    stop_servers(replicas[:4], should_kill=True)
    flip_bit(replicas[0].directory / "data/votes.log", 4)
    start_servers(replicas[:4])
    cluster.run_qlease("robot revoke robot-2 --reason test --yes --timeout 5", check=False)
    start_servers(replicas[4:])
    wait_for_ready_count(cluster, 6)
    cluster.submit_change("robot revoke robot-3")
    assert not read_status(cluster)["replicas"][proposer_id]["accused_by"]


def test_start_without_data_directory_is_no_rollback(cluster: Cluster) -> None:
    import_numbered_robots(cluster)
    lagging = cluster.replicas[5:]
    stop_servers(lagging)
    cluster.submit_change("robot revoke robot-1")
    cluster.replicas[4].kill_process()
    for replica in lagging:
        (replica.directory / "data").rename(replica.directory / "unmounted")
        replica.start_process()
    poll_until(lambda: all(r.read_metric("qlease_replica_height") for r in lagging), 30)
    assert_holds(lambda: not any(r.is_ready() for r in lagging), "they wait for a block", 2)
    for replica in lagging:
        replica.stop_process()
        shutil.rmtree(replica.directory / "data")
        (replica.directory / "unmounted").rename(replica.directory / "data")
    start_servers(lagging)
    wait_for_ready_count(cluster, 6, 20)
    cluster.submit_change("robot revoke robot-2")


def test_init_that_failed_on_full_disk_can_be_repeated(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox)
    for index in range(3):
        shutil.rmtree(cluster.replicas[index].directory / "data")
        # With this marker, `init replica` writes nothing.
        (cluster.replicas[index].directory / "attestation.initialized").unlink()
        replica, disk = cluster.replicas[index], Path(f"disk-{index}").resolve()
        sandbox.mount_small_disk(disk, 32 << 10)
        update_config(replica.config_file, data_directory=str(disk / "data"))
        filler_file = sandbox.fill_disk(disk)
        with pytest.raises(RuntimeError, match="No space left"):
            cluster.initialize_replica(replica)
        filler_file.unlink()
        cluster.initialize_replica(replica)
    cluster.start_replicas()


def test_keygen_syncs_the_parent_of_each_new_directory(sandbox: Sandbox) -> None:
    strace = "strace -fyz -o trace -e mkdir,mkdirat,fsync,fdatasync,sync,syncfs"
    run_command(strace, QLEASE, "keygen", "operator", "--out-dir", Path("keys/admin").resolve())
    trace = Path("trace").read_text()
    creations = list(re.finditer(r'mkdir[^"]*"([^"]+)"', trace))
    assert len(creations) == 2, trace
    for creation in creations:
        parent = re.escape(os.path.dirname(creation[1]))
        assert re.search(rf"<{parent}>\)| sync(fs)?\(", trace[creation.end() :]), trace
