"""The bridge's `qlease robot watch` child, and the changes that make the bridge read again."""

import json
import os
import signal
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import QLEASE, SITE, Workspace, run_cluster, wait_until
from qlease_vda5050.registry import SiteList
from qlease_vda5050.revoked import RevokedRobots
from qlease_vda5050.watch import LOG_READ_TIMEOUT_S, Changes, RegistryWatcher
from test_vda5050 import Warehouse


def is_watch_process(process_id: int) -> bool:
    with suppress(OSError):
        return b"\0robot\0watch\0" in Path(f"/proc/{process_id}/cmdline").read_bytes()
    return False


def find_watch_process(parent_id: int) -> int | None:
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            process_id = int(path.name)
            if (
                is_watch_process(process_id)
                and f"PPid:\t{parent_id}\n" in (path / "status").read_text()
            ):
                return process_id
    return None


def test_child_restarts_and_ends_with_the_bridge(workspace: Workspace) -> None:
    warehouse = Warehouse(workspace, "3.0.0", "vda5050/v3")
    robot_id = workspace.enrol_robot("vda5050.manufacturer=acme", "vda5050.serial_number=gap")
    child_id = wait_until(lambda: find_watch_process(warehouse.bridge.process.pid))
    os.kill(child_id, signal.SIGSTOP)
    try:
        workspace.revoke_robot(robot_id)
        wait_until(lambda: ("gap", "startPause") in warehouse.actions)
    finally:
        os.kill(child_id, signal.SIGKILL)
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")
    wait_until(lambda: not is_watch_process(child_id))
    child_id = wait_until(lambda: find_watch_process(warehouse.bridge.process.pid))
    warehouse.bridge.process.kill()
    wait_until(lambda: not is_watch_process(child_id))


def test_watch_reports_a_change_and_exits_for_another_cluster(
    workspace: Workspace, tmp_path: Path
) -> None:
    link = tmp_path / "current"
    link.symlink_to(Path(workspace.environment["QLEASE_CONFIG"]).parent)
    watch = workspace.start_program(
        QLEASE, "robot", "watch", f"--site={SITE}", "--config", link / "operator.toml"
    )
    wait_until(lambda: watch.read_last_line() == "[]")
    robot_id = workspace.enrol_robot()
    lines = wait_until(
        lambda: [line for line in watch.log_path.read_text().split("\n")[:-1] if robot_id in line]
    )
    assert [(robot["id"], robot["site"]) for robot in json.loads(lines[0])] == [(robot_id, SITE)]
    with run_cluster(tmp_path) as other_config:
        (tmp_path / "next").symlink_to(other_config.parent)
        (tmp_path / "next").replace(link)
        assert watch.process.wait(60) != 0
    assert "another cluster ID" in watch.log_path.read_text()


def test_bulk_changes_make_only_the_affected_lists_stale(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("QLEASE_CONFIG", workspace.environment["QLEASE_CONFIG"])
    workspace.run_qlease("site", "create", "bulk", "--zone=dock", "--reason=test", "--yes")
    robot_ids = [f"bulk-{index}" for index in range(200)]
    rows = [f"{robot_id},bulk,dock,{os.urandom(32).hex()}\n" for robot_id in robot_ids]
    inventory_path = workspace.directory / "robots.csv"
    inventory_path.write_text("id,site,zones,key_hash\n" + "".join(rows))
    watch = workspace.start_program(QLEASE, "robot", "watch", "--site=bulk")
    wait_until(watch.read_last_line)

    def list_reports() -> list[str]:
        return [line for line in watch.log_path.read_text().split("\n")[:-1] if "bulk-0" in line]

    def submit_change(*arguments: object) -> Changes:
        report_count = len(list_reports())
        workspace.run_qlease("robot", *arguments, "--reason=test", "--yes")
        changes = Changes()
        changes.add_report(json.loads(wait_until(lambda: list_reports()[report_count:])[0]))
        assert (changes.robots, changes.bulk_robot_ids) == ({}, set(robot_ids))
        return changes

    revoked = RevokedRobots(str(QLEASE), "bulk")
    changes = submit_change("import", inventory_path)
    assert changes.bulk_site_robot_ids == set(robot_ids)
    assert not revoked.apply_changes(changes)
    for action, expected_count in ("revoke", 200), ("reinstate", 0), ("revoke", 200):
        changes = submit_change(action, *robot_ids)
        assert revoked.apply_changes(changes)
        assert not changes.may_remove_robots
        assert len(revoked.fetch_vehicles()) == expected_count
    assert submit_change("retire", *robot_ids).may_remove_robots


def test_slow_log_read_reports_revocations_until_it_is_overdue(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    now = 0.0
    monkeypatch.setattr("qlease_vda5050.watch.time", SimpleNamespace(monotonic=lambda: now))
    watcher = RegistryWatcher("qlease", SITE, ["revoked"])
    watcher._publish_report(None, has_gap=False)
    while now <= LOG_READ_TIMEOUT_S:
        now += 1
        watcher._publish_report({"revoked": [{"id": "amr-1"}]}, has_gap=False)
        watcher._publish_report("reading", has_gap=False)
        changes = watcher.take_changes("revoked")
        assert (list(changes.robots), changes.is_overdue) == (["amr-1"], now >= LOG_READ_TIMEOUT_S)
    watcher._publish_report([], has_gap=False)
    assert not watcher.take_changes("revoked").is_overdue


def test_bulk_revocation_needs_a_list_only_if_it_can_affect_the_site() -> None:
    revoked = RevokedRobots("qlease", SITE, lambda: SiteList(5, frozenset({"listed"})))
    record = {"site": SITE, "status": "active"}
    revoked.apply_changes(Changes({"enrolled": record}, bulk_site_robot_ids={"imported"}))

    def needs_list(robot_id: str, gap_time: float = 4) -> bool:
        changes = Changes(bulk_robot_ids={robot_id}, may_add_revoked=True, gap_time=gap_time)
        return revoked.apply_changes(changes)

    assert all(map(needs_list, ("listed", "enrolled", "imported")))
    assert not needs_list("other")
    assert needs_list("other", gap_time=6)
