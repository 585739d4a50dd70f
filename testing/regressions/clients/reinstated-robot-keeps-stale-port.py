#!/usr/bin/env -S python3 -B
"""Revokes a robot, drops the datagrams from its agent's present ports, and reinstates it.

The rule has the effect of a stale NAT entry. The control omits the revocation.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from client_fixture import (
    Agent,
    Cluster,
    drop_packets,
    poll_until,
    run_command,
    run_reproduction,
    wait_until,
)

RECOVERY_TIMEOUT_S = 35


def change_robot(agent: Agent, action: str) -> None:
    agent.cluster.run_qlease("robot", action, agent.robot_id, "--reason=test", "--yes")


def revoke_with_notices(agent: Agent) -> bool:
    """Return whether removal notices ended the lease before its deadline. Reinstate otherwise."""
    wait_until(lambda: agent.has_full_speed(["amr-2"]), "the contact with amr-2")
    deadline_us = 0

    def has_lease_ended() -> bool:
        nonlocal deadline_us
        motion = agent.send_request("get_motion")
        deadline_us = motion.get("valid_until_us") or deadline_us
        return bool(motion.get("reason"))

    with ThreadPoolExecutor() as executor:
        revocation = executor.submit(change_robot, agent, "revoke")
        wait_until(has_lease_ended, "the end of the lease")
        is_withdrawn = time.clock_gettime(time.CLOCK_BOOTTIME) + 0.01 < deadline_us / 1e6
        revocation.result()
    if not is_withdrawn:
        change_robot(agent, "reinstate")
    return is_withdrawn


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.start_agent("amr-1")
    cluster.start_agent("amr-2")
    if not cluster.is_control:
        wait_until(lambda: revoke_with_notices(agent), "the removal notices", 120)
    sockets = run_command("ss", "--udp", "--all", "--numeric", "--processes")
    ports = re.findall(rf":(\d+) .*pid={agent.process.pid},", sockets)
    drop_packets(f"udp sport {{ {', '.join(ports)} }}")
    time.sleep(3)
    if not cluster.is_control:
        change_robot(agent, "reinstate")
    if poll_until(agent.has_full_speed, RECOVERY_TIMEOUT_S):
        return False, "the agent has a lease again"
    reason = agent.send_request("get_motion").get("reason")
    return True, f"the active robot has no lease after {RECOVERY_TIMEOUT_S} s; reason: {reason}"


run_reproduction(reproduce_bug)
