#!/usr/bin/env -S python3 -B
"""Revokes a neighbour while the adapter stores an input limit on a disk whose fsync takes 3 s."""

import time

from client_fixture import (
    CONSERVATIVE_SPEED_M_S,
    Ros2Robot,
    poll_until,
    run_reproduction,
    wait_until,
)

SLOW_FSYNC = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-o/dev/null",
    "-etrace=fsync,fdatasync",
    "-einject=fsync,fdatasync:delay_enter=3s",
]


def reproduce_bug(cluster):
    from cyclonedds.pub import DataWriter
    from qlease_ros2.messages import QOS, Header, SpeedLimit, Time, create_topic

    agent = cluster.start_agent("amr-1")
    cluster.start_agent("amr-2")
    options = [
        "--zone=zone-0",
        "--neighbour-input=neighbours",
        "--limit-input=filter",
        f"--state-file={cluster.directory}/limits.json",
    ]
    robot = Ros2Robot(agent, *options, wrapper=[] if cluster.is_control else SLOW_FSYNC)
    robot.repeat_string("neighbours", b'{"neighbours":["amr-2"]}')
    writer = DataWriter(
        robot.participant, create_topic(robot.participant, "filter", SpeedLimit), QOS
    )
    robot.wait_for_full_speed()
    wait_until(writer.get_matched_subscriptions, "the subscriber of the limit input")
    time.sleep(1)
    robot.wait_for_full_speed()

    writer.write(SpeedLimit(Header(Time(), "map"), False, 1.5))
    time.sleep(0.1)
    cluster.run_qlease("robot", "revoke", "amr-2", "--reason=test", "--yes")
    acknowledged_at = time.monotonic()
    poll_until(lambda: robot.read_speed_limit() <= CONSERVATIVE_SPEED_M_S, 20)
    delay_s = time.monotonic() - acknowledged_at
    return (
        delay_s > 2.5,
        f"speed_limit is {robot.speed_limit} m/s {delay_s:.1f} s after the neighbour's revocation "
        "was acknowledged",
    )


run_reproduction(reproduce_bug)
