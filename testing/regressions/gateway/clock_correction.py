"""Steps the clocks of all replicas back, and waits for the robots' full speed."""

import struct
import subprocess
import time
from pathlib import Path

from gateway_harness import Cluster, measure_limits, poll_until, wait_for_readiness

LEASE_DURATION_S = 3
RECOVERY_TIMEOUT_S = 25
CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"


def check_recovery(
    cluster: Cluster, robot_offset_s: int, should_restart: bool, step_s: int = 5
) -> tuple[bool, str]:
    offset_file, library_file = Path("offset").resolve(), Path("clock.so").resolve()
    offset_file.write_bytes(struct.pack("q", step_s))
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_file, CLOCK_SOURCE_FILE], check=True)
    cluster.environment.update(LD_PRELOAD=str(library_file), CLOCK_OFFSET_FILE=str(offset_file))
    cluster.start_cluster()
    del cluster.environment["LD_PRELOAD"]
    cluster.start_gateway(0)
    cluster.publish_gateways(0)
    robot_offset_file = Path("robot-offset").resolve()
    robot_offset_file.write_bytes(struct.pack("q", robot_offset_s))
    cluster.environment.update(
        LD_PRELOAD=str(library_file), CLOCK_OFFSET_FILE=str(robot_offset_file)
    )
    agents = cluster.start_agents(4)
    with offset_file.open("r+b") as file:
        file.write(struct.pack("q", 0))
    time.sleep(LEASE_DURATION_S)
    for index in cluster.replicas:
        wait_for_readiness(7410 + index)
    for agent in agents if should_restart else []:
        cluster.stop_process(agent.process)
        agent.start_process()
    if poll_until(lambda: not measure_limits(agents, 1)[0], RECOVERY_TIMEOUT_S):
        return False, "all robots are at full speed"
    return True, f"{RECOVERY_TIMEOUT_S} s after the correction, {measure_limits(agents, 1)[1]}"
