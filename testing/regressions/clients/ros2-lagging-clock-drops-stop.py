#!/usr/bin/env -S python3 -B
"""Briefly pauses the adapter, and publishes a command on one topic and then a stop on the other.

The stop has the source time of a host whose clock lags. In the control, it has the current time.
"""

import itertools
import os
import signal
import time

from client_fixture import Cluster, Ros2Robot, run_reproduction, wait_until

ROUND_COUNT = 3
CLOCK_LAG_NS = 200_000_000
STOP_TIMEOUT_S = 20


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.qos import Policy, Qos
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Twist, Vector3, create_topic

    robot = Ros2Robot(cluster.start_agent("amr-1"), "--zone=zone-0", "--cmd-vel-timeout=60")
    participant = robot.participant
    writers = [
        DataWriter(participant, create_topic(participant, topic, Twist), QOS)
        for topic in ("cmd_vel", "cmd_vel_unclamped")
    ]
    qos = Qos(Policy.History.KeepAll, base=QOS)
    reader = DataReader(participant, create_topic(participant, "cmd_vel_limited", Twist), qos)

    def take_speeds() -> list[float]:
        return [sample.linear.x for sample in reader.take(1000) if isinstance(sample, Twist)]

    def is_forwarded(index: int) -> bool:
        speed_m_s = (index + 1) / 10
        writers[index].write(Twist(Vector3(speed_m_s)))
        return speed_m_s in take_speeds()

    wait_until(lambda: is_forwarded(0), "a command from cmd_vel")
    wait_until(lambda: is_forwarded(1), "a command from cmd_vel_unclamped")
    lag_ns = 0 if cluster.is_control else CLOCK_LAG_NS
    for first, second in list(itertools.permutations(writers)) * ROUND_COUNT:
        robot.process.send_signal(signal.SIGSTOP)
        os.waitpid(robot.process.pid, os.WUNTRACED)
        first.write(Twist(Vector3(0.25)))
        second.write(Twist(), time.time_ns() - lag_ns)
        time.sleep(0.1)
        robot.process.send_signal(signal.SIGCONT)
        speeds: list[float] = []
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while 0 not in speeds and time.monotonic() < deadline:
            time.sleep(0.3)
            speeds += take_speeds()
        if speeds[-1:] != [0]:
            return True, f"the drive got {speeds} m/s, although the stop was published last"
    return False, "the stop was always the drive's last command"


run_reproduction(reproduce_bug)
