"""`qlease audit prune`, and everything that reads the log afterwards."""

import os
import shutil
from pathlib import Path

from .harness import REPOSITORY, Cells, Cluster, Console, Operator, Sandbox, run_command, wait_until
from .test_restore import FIXTURES, kill_replicas, restore_cluster


def list_sequences(operator: Operator, *options: object) -> list[int]:
    decisions = operator.read_json("audit list --from 1", *options)
    return [decision["sequence"] for decision in decisions]


def archive_and_prune(operator: Operator, name: str, *options: object) -> int:
    """Returns the last pruned sequence."""
    count: int = operator.read_json("audit export --out", name, *options)["decision_count"]
    operator.submit_change("audit prune --archive", name)
    return count


def revoke_robots(operator: Operator, *robot_ids: str) -> str:
    report = operator.read_json("robot revoke --reason test --yes", *robot_ids)
    return str(report["decisions"][0]["digest"])


def measure_audit_files(cluster: Cluster, index: int) -> int:
    files = list((cluster.replicas[index].directory / "data").glob("audit-*.log"))
    try:
        return sum(file.stat().st_size for file in files)
    except FileNotFoundError:
        return measure_audit_files(cluster, index)


def test_pruning_frees_the_disk_and_replicas_rejoin_beside_two_liars(cluster: Cluster) -> None:
    lagging, empty = cluster.replicas[5:]
    cluster.import_robots(["amr-1"])
    lagging.kill_process()
    labels = f"note={'x' * 240}"
    cluster.import_robots((f"bulk-{number}" for number in range(60_000)), labels=labels)
    digest = revoke_robots(cluster, "amr-1")
    cluster.submit_change("robot reinstate amr-1")
    size = measure_audit_files(cluster, 0)
    pruned_count = archive_and_prune(cluster, "first")
    wait_until(lambda: measure_audit_files(cluster, 2) <= size - (16 << 20), "a segment is removed")

    for replica in cluster.replicas[:2]:
        replica.kill_process()
        program = cluster.program.with_name("qlease-chaos")
        replica.command = [program, *replica.command[1:], "--behaviours=false_history"]
    cluster.start_replicas()
    empty.kill_process()
    shutil.rmtree(empty.directory / "data")
    cluster.start_replicas()
    # Every quorum now needs both replicas that have rejoined.
    for replica in cluster.replicas[:2]:
        replica.kill_process()
    result = cluster.run_qlease("decision status", digest, check=False)
    assert f"committed at log sequence {pruned_count - 1} and never applies again" in result.stderr
    assert list_sequences(cluster) == [pruned_count + 1]
    cluster.submit_change("robot revoke bulk-7")


def test_only_what_a_valid_archive_holds_is_pruned(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2"])
    cluster.run_qlease("audit export --out first")
    revoke_robots(cluster, "amr-1")
    cluster.run_qlease("audit export --out second --after first")
    cluster.run_qlease("backup create --out state --without-log")
    content = Path("first").read_bytes()
    Path("truncated").write_bytes(content[:-100])
    Path("damaged").write_bytes(content[:-100] + bytes([content[-100] ^ 1]) + content[-99:])
    shutil.copy(min(FIXTURES.iterdir()) / "backup.archive", "other.archive")
    sequences = list_sequences(cluster)
    for files, expected_error in [
        ("second", "archive lacks the decisions 1 to"),
        ("state", "archive lacks the decisions 1 to"),
        ("truncated", "truncated"),
        ("damaged second", "checksum"),
        ("first first", "repeated or out of order"),
        ("other.archive", "another cluster"),
        ("missing", "No such file"),
    ]:
        result = cluster.submit_change(f"audit prune --archive {files}", check=False)
        assert result.returncode == 1
        assert expected_error in result.stderr
    assert list_sequences(cluster) == sequences

    second_administrator = cluster.add_operator("second")
    cluster.submit_change("operator set-threshold 2")
    assert cluster.submit_change("audit prune --archive first", check=False).returncode == 2
    cluster.submit_change("audit prune --archive first second --propose proposal")
    assert cluster.run_qlease("decision submit proposal", check=False).returncode == 3
    assert list_sequences(cluster)[0] == 1
    second_administrator.run_qlease("decision approve proposal --yes")
    cluster.run_qlease("decision submit proposal")
    assert list_sequences(cluster)[0] == sequences[-1] + 1
    assert "already pruned" in cluster.submit_change("audit prune --archive first").stdout


def test_archives_stay_one_chain_and_every_kind_of_backup_restores(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3", "amr-4"])
    cluster.run_qlease("backup create --out old-backup")
    revoke_robots(cluster, "amr-1")
    archive_and_prune(cluster, "1.archive")
    cluster.rotate_keys(1)
    archive_and_prune(cluster, "2.archive", "--after", "1.archive")
    revoke_robots(cluster, "amr-2")
    # Without --after, an export continues the archive of the last pruning.
    count = archive_and_prune(cluster, "3.archive")
    chain = ["1.archive", "2.archive", "3.archive"]
    bundle = cluster.trust_bundle_file
    assert cluster.read_json("audit verify", *chain)["decision_count"] == count
    result = cluster.run_qlease("backup create --out gap --after old-backup", check=False)
    assert "the cluster has pruned the next decisions" in result.stderr
    result = cluster.run_qlease("audit export --out 3.archive", check=False)
    assert "is not overwritten" in result.stderr
    cluster.run_qlease("backup create --out state")
    statuses = cluster.get_robot_statuses()

    # The last block follows a pruned one, whose digest an offline backup needs.
    for replica in cluster.replicas:
        wait_until(
            lambda: f"self.sequence={count}" in replica.read_log(),  # noqa: B023
            "the replica has deleted the pruned log",
        )
    kill_replicas(cluster)
    directories = [replica.directory / "data" for replica in cluster.replicas[:3]]
    command = "backup create --out offline --data-dir"
    for options in ([], ["--after", "3.archive"], ["--after", "1.archive"]):
        result = cluster.run_qlease(command, *directories, *options, check=False)
        assert "pass all parts of a backup that reaches it to --after" in result.stderr
    assert cluster.read_json(command, *directories, "--after", *chain)["is_complete"]

    for name, files, first_sequence in [
        ("from-chain", [*chain, "offline"], 1),
        ("from-state", ["state"], count + 2),
    ]:
        with cluster.sandbox.scope_processes():
            options = [*files, "--assume-no-later-revocations"]
            restored = restore_cluster(cluster.sandbox, name, bundle, *options)
            assert restored.get_robot_statuses() == statuses
            assert list_sequences(restored)[0] == first_sequence
            revoke_robots(restored, "amr-3")
            archive_and_prune(restored, f"{name}-1")
            archive_and_prune(restored, f"{name}-2")
            restored.run_qlease(f"audit verify {name}-1 {name}-2")


def test_backup_job_starts_a_new_backup_after_a_pruning(cluster: Cluster) -> None:
    settings = cluster.config_file.parent
    cluster.copy_operator("backup")
    shutil.copy(cluster.trust_bundle_file, settings / "trust-bundle.toml")

    def run_job() -> Path:
        path = {"PATH": f"{cluster.program.parent}:{os.environ['PATH']}"}
        run_command(REPOSITORY / "deploy/scripts/back-up", settings, "backups", environment=path)
        (directory,) = Path("backups").iterdir()
        parts = [*sorted(directory.glob("*.archive")), *sorted(directory.glob("after-*/*"))]
        assert (
            cluster.read_json("backup verify", *parts)["decision_count"]
            == list_sequences(cluster)[-1]
        )
        return directory

    directory = run_job()
    counts = [replica.read_metric("qlease_replica_backups_total") for replica in cluster.replicas]
    assert counts.count(1) >= 5, counts
    cluster.import_robots(["amr-1"])
    run_job()
    archive_and_prune(cluster, "archive")
    run_job()
    assert not list(directory.glob("before-*"))
    # The next day's file would have to start before the pruned decision.
    os.utime(directory / "000001.archive", (0, 0))
    run_job()
    assert len(list(directory.glob("before-*/**/*.archive"))) == 3
    revoke_robots(cluster, "amr-1")
    run_job()


def test_revocations_and_saved_removals_stay_right_after_a_pruning(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3", "amr-4"])
    first_digest = revoke_robots(cluster, "amr-1", "amr-2")
    revoke_robots(cluster, "amr-2")
    kill_replicas(cluster)
    for robot_id in ("amr-3", "amr-4"):
        cluster.run_qlease("robot revoke --reason saved --yes --timeout 1", robot_id, check=False)
    saved = cluster.read_json("decision pending")
    (pending_directory,) = cluster.directory.glob("**/*.pending")
    shutil.copytree(pending_directory, "copies")
    cluster.start_replicas()
    cluster.run_qlease("decision resend", saved[0]["digest"])
    revoke_robots(cluster, "amr-4")
    cluster.submit_change("robot reinstate amr-3 amr-4 --all-revocations")
    archive_and_prune(cluster, "archive")

    # The first copy is a replay, and the second would reverse a pruned reinstatement.
    shutil.copytree("copies", pending_directory, dirs_exist_ok=True)
    result = cluster.run_qlease("decision resend", check=False)
    assert result.returncode == 3
    assert "never applies again" in result.stderr
    assert "amr-4 may have gained trust" in result.stderr
    result = cluster.submit_change("robot reinstate amr-1 amr-2", check=False)
    assert result.returncode == 3
    result = cluster.submit_change("robot reinstate --revoked-by", first_digest)
    assert "precedes this cluster's log" in result.stderr
    expected = {"amr-1": "active", "amr-2": "revoked", "amr-3": "active", "amr-4": "active"}
    assert cluster.get_robot_statuses() == expected
    assert "only archives hold" in cluster.run_qlease("robot explain amr-2", check=False).stdout
    assert "only archives hold" in cluster.run_qlease("audit list --robot amr-2").stderr
    assert cluster.run_qlease("audit list --limit 1").stderr == ""
    assert len(list_sequences(cluster, "--robot", "amr-2", "--archive", "archive")) == 3


def test_each_cell_is_pruned_up_to_its_own_archive(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    cells["north"].import_robots(["amr-1", "amr-2"])
    cells.submit_change("robot move amr-1 --to-site south --to-zone dock")
    console = Console(cells)
    cells.run_qlease("audit export --out {cell}.archive")
    assert cells.submit_change("audit prune --archive north.archive", check=False).returncode == 2
    cells.submit_change("audit prune --archive {cell}.archive")
    decisions = cells.read_json("audit list")
    assert sorted(
        (decision["cell"], decision["entries"][0]["action"]) for decision in decisions
    ) == [
        ("north", "prune_log"),
        ("south", "prune_log"),
    ]
    assert len(console.call_api("/decisions")[1]) == 2
    cells.submit_change("robot move amr-1 --to-site north --to-zone dock")
    assert [robot["cell"] for robot in cells.read_json("robot list")] == ["north", "north"]
