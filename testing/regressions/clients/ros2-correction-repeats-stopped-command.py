#!/usr/bin/env -S python3 -B
"""Publishes a stop on both command topics during a pause of the adapter, and then lowers the limit.

The control does not pause the adapter.
"""

import os
import signal
import time

from client_fixture import Cluster, Ros2Robot, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.qos import Policy, Qos
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Twist, Vector3, create_topic

    agent = cluster.start_agent("amr-1")
    robot = Ros2Robot(agent, "--zone=zone-0", "--cmd-vel-timeout=60")
    participant = robot.participant
    direct_writer, unclamped_writer = (
        DataWriter(participant, create_topic(participant, topic, Twist), QOS)
        for topic in ("cmd_vel", "cmd_vel_unclamped")
    )
    qos = Qos(Policy.History.KeepAll, base=QOS)
    readers = {
        topic: DataReader(participant, create_topic(participant, topic, Twist), qos)
        for topic in ("cmd_vel", "cmd_vel_limited")
    }

    def take_speeds(topic: str) -> list[float]:
        return [item.linear.x for item in readers[topic].take(1000) if isinstance(item, Twist)]

    def is_forwarded(writer: DataWriter[Twist], speed_m_s: float) -> bool:
        writer.write(Twist(Vector3(speed_m_s)))
        return speed_m_s in take_speeds("cmd_vel_limited")

    wait_until(lambda: is_forwarded(direct_writer, 0.1), "a command from cmd_vel")
    wait_until(lambda: is_forwarded(unclamped_writer, 1.5), "a command from cmd_vel_unclamped")
    time.sleep(0.05)
    take_speeds("cmd_vel")
    if not cluster.is_control:
        robot.process.send_signal(signal.SIGSTOP)
        os.waitpid(robot.process.pid, os.WUNTRACED)
    unclamped_writer.write(Twist())
    if cluster.is_control:
        wait_until(lambda: 0 in take_speeds("cmd_vel_limited"), "the stop command")
    direct_writer.write(Twist())
    time.sleep(0.05)
    robot.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    agent.kill_process()
    wait_until(lambda: robot.read_speed_limit() == 0.3, "the conservative limit")
    time.sleep(1)
    speeds = take_speeds("cmd_vel")
    return any(speeds[speeds.index(0) :]), f"after both sources stopped, cmd_vel had {speeds} m/s"


run_reproduction(reproduce_bug)
