#!/usr/bin/env -S python3 -B
"""Runs the adapter while no node publishes drive commands. The control has an idle publisher."""

import os
import time
from pathlib import Path

from client_fixture import Ros2Robot, run_reproduction
from cyclonedds.pub import DataWriter

SAMPLE_COUNT = 500
# An adapter that sleeps between its checks is far below this, even if it has to wait for a core.
RUNNABLE_FRACTION_MAX = 0.9


def read_main_thread(process_id):
    """Return whether the thread is runnable, and its CPU time in seconds."""
    text = Path(f"/proc/{process_id}/task/{process_id}/stat").read_text()
    fields = text.rpartition(")")[2].split()
    return fields[0] == "R", (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def reproduce_bug(cluster):
    from qlease_ros2.messages import QOS, Twist, create_topic

    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0")
    topic = create_topic(robot.participant, "cmd_vel_unclamped", Twist)
    _writer = DataWriter(robot.participant, topic, QOS) if cluster.is_control else None
    robot.wait_for_full_speed()
    time.sleep(2)
    samples, started_at = [], time.monotonic()
    for _ in range(SAMPLE_COUNT):
        samples.append(read_main_thread(robot.process.pid))
        time.sleep(0.01)
    runnable_fraction = sum(is_runnable for is_runnable, _ in samples) / SAMPLE_COUNT
    cpu_fraction = (samples[-1][1] - samples[0][1]) / (time.monotonic() - started_at)
    return (
        runnable_fraction > RUNNABLE_FRACTION_MAX,
        f"the adapter is runnable {runnable_fraction:.0%} of the time, "
        f"and uses {cpu_fraction:.0%} of a core",
    )


run_reproduction(reproduce_bug)
