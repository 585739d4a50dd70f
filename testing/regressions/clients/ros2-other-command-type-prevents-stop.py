#!/usr/bin/env -S python3 -B
"""Ends a drive's `Twist` commands, while another node repeats a zero `TwistStamped` on `cmd_vel`.

The control omits that node.
"""

import sys

from client_fixture import Cluster, Ros2Robot, poll_until, run_reproduction, wait_until

SPEED_M_S = 1.5
STOP_TIMEOUT_S = 10

SOURCE_PROGRAM = """
import sys, time
sys.path.insert(0, sys.argv[1])
from client_fixture import create_participant
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from qlease_ros2.messages import QOS, Twist, TwistStamped, create_header, create_topic
domain, participant = create_participant()
writer = DataWriter(participant, create_topic(participant, "cmd_vel", TwistStamped), QOS)
reader = DataReader(participant, create_topic(participant, "cmd_vel_limited", TwistStamped), QOS)
while True:
    writer.write(TwistStamped(create_header(""), Twist()))
    if reader.take():
        print("forwarded", flush=True)
    time.sleep(0.1)
"""


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2.messages import QOS, Twist, Vector3, create_topic

    agent = cluster.start_agent("amr-1")
    robot = Ros2Robot(agent, "--zone=zone-0", "--cmd-vel-timeout=3")
    participant = robot.participant
    writer = DataWriter(participant, create_topic(participant, "cmd_vel", Twist), QOS)
    reader = DataReader(participant, create_topic(participant, "cmd_vel_limited", Twist), QOS)
    if not cluster.is_control:
        cluster.start_process("source", sys.executable, "-c", SOURCE_PROGRAM, sys.path[0])
        wait_until(lambda: "forwarded" in cluster.read_log("source"), "a TwistStamped command")
    speeds = [0.0]

    def read_speed() -> float:
        speeds.extend(item.linear.x for item in reader.take() if isinstance(item, Twist))
        return speeds[-1]

    def is_forwarded() -> bool:
        writer.write(Twist(Vector3(SPEED_M_S)))
        return read_speed() == SPEED_M_S

    wait_until(is_forwarded, "a Twist command")
    agent.kill_process()
    is_stopped = poll_until(lambda: read_speed() == 0, STOP_TIMEOUT_S)
    return not is_stopped, (
        f"the drive's last Twist is {read_speed()} m/s, and the limit {robot.read_speed_limit()}"
    )


run_reproduction(reproduce_bug)
