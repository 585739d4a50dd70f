#!/usr/bin/env -S python3 -B
"""Ends contacts from ten threads at once while the agent is frozen.

The control ends them from one thread.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from client_fixture import LibraryClient, SetupError, poll_until, run_reproduction

ROBOT_IDS = [f"peer-{index}" for index in range(40)]
FREEZE_DURATION_S = 7


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    client = LibraryClient(agent)
    if any(client.begin_contact(robot_id) for robot_id in [*ROBOT_IDS, "retained"]):
        raise SetupError("qlease_begin_contact failed")

    def end_contact(robot_id):
        client.library.qlease_end_contact(client.handle, robot_id.encode())

    def list_contacts():
        return set(agent.send_request("get_status")["peers"])

    agent.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1 if cluster.is_control else 10) as executor:
        executor.map(end_contact, ROBOT_IDS)
        time.sleep(FREEZE_DURATION_S)
        agent.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    poll_until(lambda: list_contacts() == {"retained"}, 10)
    remaining_count = len(list_contacts() - {"retained"})
    return remaining_count > 0, f"{remaining_count} of {len(ROBOT_IDS)} ended contacts remain"


run_reproduction(reproduce_bug)
