#!/usr/bin/env -S python3 -B
"""Fills the state file's disk, publishes a limit, and restarts the adapter with SIGTERM.

The control has free space.
"""

from client_fixture import (
    Cluster,
    Ros2Robot,
    poll_until,
    run_command,
    run_reproduction,
    wait_until,
)

DISK_SIZE = 256 * 1024
LIMIT_M_S = 0.5


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from qlease_ros2.messages import QOS, SpeedLimit, create_header, create_topic

    directory = cluster.directory / "disk"
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", directory)
    options = ("--zone=zone-0", "--limit-input=filter", f"--state-file={directory}/limits.json")
    robot = Ros2Robot(cluster.start_agent("amr-1"), *options)
    robot.wait_for_full_speed()
    if not cluster.is_control:
        # An unbuffered write stores as much as fits.
        with (directory / "filler").open("wb", buffering=0) as filler:
            filler.write(bytes(DISK_SIZE))
    topic = create_topic(robot.participant, "filter", SpeedLimit)
    writer = DataWriter(robot.participant, topic, QOS)

    def is_limit_applied() -> bool:
        writer.write(SpeedLimit(create_header(""), False, LIMIT_M_S))
        return bool(robot.read_speed_limit() == LIMIT_M_S)

    wait_until(is_limit_applied, "the input limit")
    robot.process.terminate()
    robot.process.wait()
    robot.read_speed_limit()
    robot.speed_limit = 0
    process = cluster.start_process("adapter", *robot.process.args)
    wait_until(lambda: process.poll() or robot.read_speed_limit(), "the restarted adapter")
    is_lifted = bool(poll_until(lambda: robot.read_speed_limit() > LIMIT_M_S, 15))
    return is_lifted, f"the limit of {LIMIT_M_S} m/s is {robot.speed_limit} m/s after the restart"


run_reproduction(reproduce_bug)
