#!/usr/bin/env -S python3 -B
"""Restarts the adapter after a source has published a limit and exited.

Another source of the topic has latched a higher limit earlier. In the control, it does not latch.
"""

import time

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

LOW_LIMIT_M_S, HIGH_LIMIT_M_S = 0.5, 1.5


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.qos import Policy, Qos
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, SpeedLimit, create_header, create_topic

    state_option = f"--state-file={cluster.directory}/limits.json"
    robot = Ros2Robot(cluster.start_agent("amr-1"), "--limit-input=filter", state_option)
    robot.wait_for_full_speed()
    topic = create_topic(robot.participant, "filter", SpeedLimit)

    def publish_limit(qos: Qos, limit: float) -> DataWriter[SpeedLimit]:
        writer = DataWriter(robot.participant, topic, qos)

        def is_limit_applied() -> bool:
            writer.write(SpeedLimit(create_header("map"), False, limit))
            return bool(robot.read_speed_limit() == limit)

        wait_until(is_limit_applied, f"the limit of {limit} m/s")
        return writer

    latched_qos = Qos(Policy.Durability.TransientLocal, base=QOS)
    _high_writer = publish_limit(QOS if cluster.is_control else latched_qos, HIGH_LIMIT_M_S)
    # This writer is deleted with its last reference.
    publish_limit(QOS, LOW_LIMIT_M_S)
    time.sleep(3)
    wait_until(lambda: robot.read_speed_limit() == LOW_LIMIT_M_S, "the limit before the restart")
    robot.process.terminate()
    robot.process.wait(30)
    output_topic = create_topic(robot.participant, "after", SpeedLimit)
    robot.reader, robot.speed_limit = DataReader(robot.participant, output_topic, QOS), None
    cluster.start_process("adapter", *robot.process.args, "--limit-output=after")
    wait_until(robot.read_speed_limit, "the restarted adapter's limit")
    is_raised = poll_until(lambda: robot.read_speed_limit() > LOW_LIMIT_M_S, 40)
    return bool(is_raised), f"speed_limit is {robot.speed_limit} m/s, expected {LOW_LIMIT_M_S}"


run_reproduction(reproduce_bug)
