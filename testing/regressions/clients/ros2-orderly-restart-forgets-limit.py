#!/usr/bin/env -S python3 -B
"""Restarts the adapter with SIGTERM after it has published an input limit, while fsync takes 2 s.

In the control, fsync has no delay.
"""

import os
import signal
import time
from pathlib import Path

from client_fixture import Ros2Robot, run_reproduction, wait_until

INPUT_LIMIT_M_S = 0.5
SLOW_FSYNC = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-o/dev/null",
    "-etrace=fsync,fdatasync",
    "-einject=fsync,fdatasync:delay_enter=2s",
]


def reproduce_bug(cluster):
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Header, SpeedLimit, Time, create_topic

    agent = cluster.start_agent("amr-1")
    options = ["--limit-input=filter", f"--state-file={cluster.directory}/limits.json"]
    robot = Ros2Robot(agent, *options, wrapper=[] if cluster.is_control else SLOW_FSYNC)
    # Like Nav2's speed filter, this volatile writer publishes only when the limit changes.
    topic = create_topic(robot.participant, "filter", SpeedLimit)
    writer = DataWriter(robot.participant, topic, QOS)
    robot.wait_for_full_speed()
    wait_until(writer.get_matched_subscriptions, "the subscriber of the limit input")

    def publish_limit():
        writer.write(SpeedLimit(Header(Time(), "map"), False, INPUT_LIMIT_M_S))
        return robot.read_speed_limit() == INPUT_LIMIT_M_S

    wait_until(publish_limit, "the input limit")
    if cluster.is_control:
        wait_until(lambda: "0.5" in (cluster.directory / "limits.json").read_text(), "the file")
    process_id = robot.process.pid
    if not cluster.is_control:
        process_id = int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())
    time.sleep(0.5)
    os.kill(process_id, signal.SIGTERM)
    robot.process.wait(30)

    topic = create_topic(robot.participant, "after", SpeedLimit)
    robot.reader, robot.speed_limit = DataReader(robot.participant, topic, QOS), None
    cluster.start_process(
        "adapter",
        *robot.process.args[0 if cluster.is_control else len(SLOW_FSYNC) :],
        "--limit-output=after",
    )
    wait_until(
        lambda: (robot.read_speed_limit() or 0) >= INPUT_LIMIT_M_S, "the restarted adapter's limit"
    )
    return (
        robot.speed_limit > INPUT_LIMIT_M_S,
        f"speed_limit was {INPUT_LIMIT_M_S} m/s before SIGTERM, and is "
        f"{robot.speed_limit} m/s after the restart",
    )


run_reproduction(reproduce_bug)
