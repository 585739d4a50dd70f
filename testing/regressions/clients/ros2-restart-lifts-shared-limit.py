#!/usr/bin/env -S python3 -B
"""Restarts the adapter between the limits of two sources that share a `--limit-input`.

In the control, each source has its own topic.
"""

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

LOW_LIMIT_M_S, HIGH_LIMIT_M_S = 0.5, 1.5


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Header, SpeedLimit, Time, create_topic

    options = [
        "--limit-input=a",
        "--limit-input=b",
        f"--state-file={cluster.directory}/limits.json",
    ]
    robot = Ros2Robot(cluster.start_agent("amr-1"), *options)
    writers = [
        DataWriter(robot.participant, create_topic(robot.participant, topic, SpeedLimit), QOS)
        for topic in ("a", "b" if cluster.is_control else "a")
    ]
    robot.wait_for_full_speed()

    def publish_limit(index: int, limit: float) -> float:
        writers[index].write(SpeedLimit(Header(Time(), "map"), False, limit))
        return float(robot.read_speed_limit() or 0)

    wait_until(lambda: publish_limit(1, HIGH_LIMIT_M_S) == HIGH_LIMIT_M_S, "the high limit")
    wait_until(lambda: publish_limit(0, LOW_LIMIT_M_S) == LOW_LIMIT_M_S, "the low limit")
    robot.process.terminate()
    robot.process.wait(30)
    topic = create_topic(robot.participant, "after", SpeedLimit)
    robot.reader, robot.speed_limit = DataReader(robot.participant, topic, QOS), None
    cluster.start_process("adapter", *robot.process.args, "--limit-output=after")
    wait_until(robot.read_speed_limit, "the restarted adapter's limit")
    is_raised = poll_until(lambda: publish_limit(1, HIGH_LIMIT_M_S) > LOW_LIMIT_M_S, 40)
    return bool(is_raised), f"speed_limit is {robot.speed_limit} m/s, expected {LOW_LIMIT_M_S}"


run_reproduction(reproduce_bug)
