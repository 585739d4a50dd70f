#!/usr/bin/env -S python3 -B
"""Publishes a speed on `cmd_vel_unclamped` and a stop on `cmd_vel`, and then lowers the limit.

The control publishes the stop on `cmd_vel_unclamped`.
"""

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
    time.sleep(0.3)
    take_speeds("cmd_vel")
    stop_writer = unclamped_writer if cluster.is_control else direct_writer
    wait_until(lambda: is_forwarded(stop_writer, 0), "the stop command")
    agent.kill_process()
    wait_until(lambda: robot.read_speed_limit() == 0.3, "the conservative limit")
    time.sleep(1)
    speeds = take_speeds("cmd_vel")
    return speeds[-1] != 0, f"from the stop on, cmd_vel had {speeds} m/s"


run_reproduction(reproduce_bug)
