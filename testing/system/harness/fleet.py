"""Groups of agents that are each other's neighbours."""

import time
from collections.abc import Sequence

from .agent import Agent, measure_limits, wait_for_full_speed
from .assertions import wait_until
from .cluster import Cluster
from .config import update_config


def start_fleet(
    cluster: Cluster, count: int, prefix: str = "amr", **settings: object
) -> list[Agent]:
    """Joins PREFIX-0 and following to the default site, and waits for their full speed."""
    site = cluster.default_site
    token_file = cluster.directory / f"{site}.token"
    cluster.submit_change(
        f"robot join-token create --site {site} --zone dock --count 10000 --out", token_file
    )
    agents = [cluster.create_agent(f"{prefix}-{index}") for index in range(count)]
    for agent in agents:
        options = "--token-file", token_file, "--dir", agent.directory
        cluster.run_qlease("agent join", agent.robot_id, *options)
        update_config(agent.config_file, **settings)
        agent.start_process()

    def are_all_waiting() -> bool:
        output = cluster.run_qlease("robot waiting --token-file", token_file, check=False).stdout
        return all(agent.robot_id in output for agent in agents)

    wait_until(are_all_waiting, "the join requests", interval_s=0.2)
    cluster.submit_change("robot approve --token-file", token_file)
    wait_for_full_speed(agents, 3)
    return agents


def list_limit_reasons(agents: Sequence[Agent], zone: str = "dock") -> list[str | None]:
    return [
        agent.get_limit_reason([other.robot_id for other in agents if other is not agent], zone)
        for agent in agents
    ]


def measure_change(
    cluster: Cluster, agents: Sequence[Agent], duration_s: float, command: str
) -> tuple[float, str]:
    """Does `measure_limits` while the change `command` is submitted."""
    process = cluster.start_change(command)
    result = measure_limits(agents, duration_s)
    assert process.wait_for_exit() == 0, process.read_log()
    return result


def measure_revocation(cluster: Cluster, agent: Agent) -> float:
    """Revokes the robot, and returns how many seconds before its deadline its lease ended."""
    deadline_s = 0.0

    def has_lease_ended() -> bool:
        nonlocal deadline_s
        motion = agent.send_request("get_motion")
        if motion["mode"] == "normal":
            deadline_s = motion["valid_until_us"] / 1e6
        return bool(motion["mode"] != "normal")

    revocation = cluster.start_change("robot revoke", agent.robot_id)
    wait_until(has_lease_ended, "the end of the lease", interval_s=0.01)
    remaining_s = deadline_s - time.clock_gettime(time.CLOCK_BOOTTIME)
    assert revocation.wait_for_exit() == 0, revocation.read_log()
    return remaining_s
