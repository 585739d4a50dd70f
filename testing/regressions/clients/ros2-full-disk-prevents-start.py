#!/usr/bin/env -S python3 -B
"""Starts the adapter with a valid state file on a full file system. The control has free space."""

import json

from client_fixture import Cluster, Ros2Robot, SetupError, run_command, run_reproduction, wait_until

DISK_SIZE = 256 * 1024


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    directory = cluster.directory / "disk"
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", directory)
    state_file = directory / "limits.json"
    state_file.write_text(json.dumps({"format_version": 1, "limits": {"filter": 0.5}}))
    if not cluster.is_control:
        # An unbuffered write stores as much as fits.
        with (directory / "filler").open("wb", buffering=0) as filler:
            filler.write(bytes(DISK_SIZE))
    options = ("--zone=zone-0", "--limit-input=filter", f"--state-file={state_file}")
    robot = Ros2Robot(cluster.start_agent("amr-1"), *options)
    wait_until(
        lambda: robot.process.poll() or robot.read_speed_limit(), "the adapter's first limit"
    )
    if not robot.process.poll():
        return False, "the adapter publishes a limit"
    if "No space left" not in (log := cluster.read_log("adapter").strip()):
        raise SetupError(f"the adapter exited: {log}")
    return True, f"the adapter exited, so no command reaches the drive: {log}"


run_reproduction(reproduce_bug)
