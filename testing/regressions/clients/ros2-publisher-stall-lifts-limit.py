#!/usr/bin/env -S python3 -B
"""Pauses one of two sources that share a `--limit-input` for longer than its DDS lease.

In the control, each source has its own topic.
"""

import signal
import sys
import time

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

LOW_LIMIT_M_S, HIGH_LIMIT_M_S = 0.5, 1.5
# The default lease of a Cyclone DDS participant is 10 s.
PAUSE_DURATION_S = 13
REDISCOVERY_TIMEOUT_S = 15

# Publishes the limit `argv[2]` on the topic `argv[1]` at each SIGUSR1.
SOURCE_PROGRAM = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
from cyclonedds.domain import DomainParticipant
from cyclonedds.pub import DataWriter
from qlease_ros2.discovery import create_domain
from qlease_ros2.messages import QOS, SpeedLimit, create_header, create_topic
domain, participant = create_domain(0, {"ROS_LOCALHOST_ONLY": "1"}), DomainParticipant(0)
writer = DataWriter(participant, create_topic(participant, sys.argv[1], SpeedLimit), QOS)
print("ready", flush=True)
while signal.sigwait([signal.SIGUSR1]):
    writer.write(SpeedLimit(create_header("map"), False, float(sys.argv[2])))
"""


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    state_option = f"--state-file={cluster.directory}/limits.json"
    agent = cluster.start_agent("amr-1")
    robot = Ros2Robot(agent, "--limit-input=a", "--limit-input=b", state_option)
    robot.wait_for_full_speed()

    def start_source(name: str, topic: str, limit: float):
        process = cluster.start_process(name, sys.executable, "-c", SOURCE_PROGRAM, topic, limit)
        wait_until(lambda: "ready" in cluster.read_log(name), f"the {name} source")

        def is_limit_applied() -> bool:
            process.send_signal(signal.SIGUSR1)
            return bool(poll_until(lambda: robot.read_speed_limit() == limit, 1))

        wait_until(is_limit_applied, f"the {name} limit")
        return process

    high_source = start_source("high", "b" if cluster.is_control else "a", HIGH_LIMIT_M_S)
    low_source = start_source("low", "a", LOW_LIMIT_M_S)
    time.sleep(1)
    high_source.send_signal(signal.SIGUSR1)
    low_source.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    low_source.send_signal(signal.SIGCONT)
    is_kept = poll_until(lambda: robot.read_speed_limit() == LOW_LIMIT_M_S, REDISCOVERY_TIMEOUT_S)
    return not is_kept, f"speed_limit is {robot.speed_limit} m/s, expected {LOW_LIMIT_M_S}"


run_reproduction(reproduce_bug)
