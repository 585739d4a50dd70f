"""The bridge's `qlease robot watch` child."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from harness import QLEASE, SITE, Workspace, run_cluster, wait_until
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
    child_id = wait_until(lambda: find_watch_process(warehouse.bridge.popen.pid))
    os.kill(child_id, signal.SIGSTOP)
    try:
        workspace.revoke_robot(robot_id)
        wait_until(lambda: ("gap", "startPause") in warehouse.actions)
    finally:
        with suppress(ProcessLookupError):
            os.kill(child_id, signal.SIGKILL)
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")
    wait_until(lambda: not is_watch_process(child_id))
    child_id = wait_until(lambda: find_watch_process(warehouse.bridge.popen.pid))
    warehouse.bridge.popen.kill()
    wait_until(lambda: not is_watch_process(child_id))


def test_watch_reports_a_change_and_exits_for_another_cluster(
    workspace: Workspace, tmp_path: Path
) -> None:
    link = tmp_path / "current"
    link.symlink_to(Path(workspace.environment["QLEASE_CONFIG"]).parent)
    options = [f"--site={SITE}", "--label-key=serial", f"--config={link}/operator.toml"]
    watch = workspace.start_program(QLEASE, "robot", "watch", *options)
    wait_until(lambda: '"is_complete":true' in watch.read_log())
    robot_id = workspace.enrol_robot()
    workspace.revoke_robot(robot_id)
    wait_until(lambda: robot_id in watch.read_log())
    workspace.run_qlease("robot", "reinstate", robot_id, "--reason=test", "--yes")
    with run_cluster(tmp_path) as other_config:
        (tmp_path / "next").symlink_to(other_config.parent)
        (tmp_path / "next").replace(link)
        assert watch.popen.wait(60) != 0
    assert "cluster ID has changed" in watch.read_log()
