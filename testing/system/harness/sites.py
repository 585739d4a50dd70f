"""Moves of robots between sites."""

from .agent import Agent
from .assertions import wait_until
from .operator import Operator


def read_site_file(agent: Agent) -> str:
    site_file = agent.state_directory / "sites.toml"
    return site_file.read_text() if site_file.exists() else ""


def move_agent(operator: Operator, agent: Agent, site: str) -> None:
    """Moves the robot from its configured site, and waits until its agent has stored `site`."""
    operator.submit_change(f"robot move --to-site {site} --to-zone dock", agent.robot_id)
    wait_until(lambda: "current_site" in read_site_file(agent), f"the move to {site}")
