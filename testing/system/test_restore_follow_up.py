"""The commands that an operator runs after a restore."""

import shutil
from pathlib import Path

import pytest

from .harness import Cluster, wait_until
from .test_restore import confirm_robots, kill_replicas, restore_cluster


@pytest.mark.parametrize("option", ["", "--ids-out=ids.txt"])
def test_commands_of_a_diff_revoke_exactly_the_removed_robots(
    cluster: Cluster, option: str
) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3", "-x1", "wally"])
    cluster.run_qlease("backup create --out short")
    later_ids = ["eve", "AMR-2", "amr-7", "-x2"]
    cluster.import_robots(later_ids)
    cluster.run_qlease("robot revoke --yes --reason=a -- amr-1 amr-3 -x1 wally", *later_ids)
    cluster.run_qlease("backup create --out long")
    kill_replicas(cluster)

    bundle = cluster.trust_bundle_file
    new = restore_cluster(cluster.sandbox, "new", bundle, "short", "--assume-no-later-revocations")
    new.submit_change("robot retire amr-3")
    for command in new.read_json(f"backup diff long {option} --trust-bundle", bundle)["commands"]:
        new.run_qlease(command.replace("qlease robot revoke", "robot revoke --yes"))
    revoked_ids = ["amr-1", "-x1", "wally", "eve", "amr-7", "-x2"]
    expected = {"amr-2": "active", "amr-3": "retired"} | dict.fromkeys(revoked_ids, "revoked")
    assert new.get_robot_statuses() == expected


def test_commands_of_a_diff_repeat_the_stricter_limits_of_keys(cluster: Cluster) -> None:
    ended = cluster.add_operator("ended", role="viewer")
    cluster.add_operator("limited", "--site=north", "--read-all-sites", role="responder")
    cluster.add_operator("extended", "--until=2d", role="viewer")
    cluster.run_qlease("backup create --out short")
    for arguments in (
        "ended --until=1s",
        "limited --until=9d --robots-per-hour=3 --read-own-sites",
        "extended --until=5d",
    ):
        cluster.submit_change(f"operator set-limits {arguments}")
    wait_until(lambda: ended.run_qlease("robot list", check=False).returncode, "the key has ended")
    cluster.run_qlease("backup create --out long")
    old_operators = cluster.run_qlease("operator list").stdout.splitlines()
    kill_replicas(cluster)

    bundle = cluster.trust_bundle_file
    options = ["--single-cluster", "--backup-trust-bundle", str(bundle), "--backup", "short"]
    new = Cluster(cluster.sandbox, "new", init_options=options, adds_administrator=False)
    new.start_replicas()
    bundle_file = str(new.trust_bundle_file)
    admin = cluster.copy_operator("restored", trust_bundle_file=bundle_file)
    ended = ended.copy_operator("restored", trust_bundle_file=bundle_file)
    ended.run_qlease("robot list")
    difference = admin.read_json("backup diff long --trust-bundle", bundle)
    assert list(difference["limited_operators"]) == ["ended", "limited"]
    for command in difference["commands"]:
        admin.run_qlease(command.removeprefix("qlease"), "--yes")
    wait_until(lambda: ended.run_qlease("robot list", check=False).returncode, "the key has ended")
    (expected,) = (line.split() for line in old_operators if line.startswith("limited"))
    assert expected in map(str.split, admin.run_qlease("operator list").stdout.splitlines())
    assert admin.read_json("backup diff long --trust-bundle", bundle)["commands"] == []


def test_repeated_restore_keeps_the_reviewed_list(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "stolen-1"])
    cluster.run_qlease("backup create --out backup")
    key_files = [
        cluster.create_replica(index, f"new-{index}").directory / "replica.pub"
        for index in range(len(cluster.replicas))
    ]
    command = "init cluster --out-dir new --single-cluster --backup backup --backup-trust-bundle"
    arguments = [cluster.trust_bundle_file, "--replica", *key_files]
    list_file = Path("new/unconfirmed-robots.txt")
    cluster.run_qlease(command, *arguments)
    list_file.write_text("amr-1\n")
    cluster.run_qlease(command, *arguments)
    assert list_file.read_text() == "amr-1\n"
    list_file.unlink()
    cluster.run_qlease(command, *arguments)
    assert list_file.read_text() == "amr-1\nstolen-1\n"


def test_status_resolves_an_inherited_decision_of_any_epoch(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3"])
    cluster.rotate_keys(1)
    digests = [
        cluster.read_json("robot revoke --yes --reason=a", robot_id)["decisions"][0]["digest"]
        for robot_id in ("amr-1", "amr-2")
    ]
    cluster.run_qlease("backup create --out log")
    cluster.run_qlease("backup create --out state --without-log")
    kill_replicas(cluster)

    new = restore_cluster(cluster.sandbox, "new", cluster.trust_bundle_file, "log")
    assert "(restore)" in new.run_qlease("audit list").stdout
    confirm_robots(new)
    new.submit_change("robot reinstate amr-2")
    results = [new.run_qlease("decision status", digest, check=False) for digest in digests]
    assert [result.returncode for result in results] == [0, 3]
    kill_replicas(new)

    new = restore_cluster(cluster.sandbox, "without-log", cluster.trust_bundle_file, "state")
    result = new.run_qlease("decision status", digests[0], check=False)
    assert (result.returncode, "may have been applied" in result.stderr) == (4, True)


def test_backup_replaces_no_file_that_has_other_decisions(cluster: Cluster) -> None:
    def assert_file_is_kept(source: Cluster, *options: object) -> None:
        content = Path("daily").read_bytes()
        result = source.run_qlease("backup create --out daily", *options, check=False)
        assert (result.returncode, "name another file" in result.stderr) == (1, True)
        assert Path("daily").read_bytes() == content

    cluster.import_robots(["amr-1"])
    cluster.run_qlease("backup create --out daily")
    for _ in range(2):
        cluster.run_qlease("backup create --out state --without-log")
    shutil.copy("daily", "short")
    cluster.replicas[0].kill_process()
    cluster.submit_change("robot revoke amr-1")
    cluster.run_qlease("backup create --out daily")
    assert_file_is_kept(cluster, "--without-log")
    assert_file_is_kept(cluster, "--data-dir", cluster.replicas[0].directory / "data")
    cluster.run_qlease("backup create --out state --without-log")
    kill_replicas(cluster)

    new = restore_cluster(cluster.sandbox, "new", cluster.trust_bundle_file, "short")
    assert_file_is_kept(new)
    new.run_qlease("backup create --out short")
    result = new.run_qlease(
        "backup diff state --trust-bundle", cluster.trust_bundle_file, check=False
    )
    assert (result.returncode, "without its log" in result.stderr) == (1, True)
