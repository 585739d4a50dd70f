#!/usr/bin/env -S python3 -B
"""One neighbour input names a suspect while a second is silent. In the control, both publish."""

import time

from client_fixture import Cluster, Ros2Robot, run_reproduction, wait_until
from exposure_fixture import check_omitted_contact


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    cluster.import_robots("north", {"suspect": "", "marker": ""})
    witness = cluster.start_agent("witness")
    robot = Ros2Robot(witness, "--zone=zone-0", "--neighbour-input=front", "--neighbour-input=rear")
    robot.repeat_string("front", b'{"neighbours":["suspect"]}')
    if cluster.is_control:
        # `repeat_string` publishes the same content on each topic.
        robot.repeat_string("rear", robot.repeated_content)
    # The adapter names rear only once front has a current message.
    expected = "untrusted_neighbour" if cluster.is_control else "no message on rear"
    wait_until(lambda: expected in cluster.read_log("adapter"), "the adapter to read front")
    time.sleep(4)
    return check_omitted_contact(witness, time.time())


run_reproduction(reproduce_bug)
