"""The fixture of the tests of `qlease-ros2`."""

from collections.abc import Callable, Iterator, Sequence

import pytest

from .harness import Cluster
from .harness.ros2 import Ros2Robot

StartRobot = Callable[..., Ros2Robot]


@pytest.fixture
def start_robot(shared_cluster: Cluster) -> Iterator[StartRobot]:
    """Starts a new robot in the zone dock, with its agent and an adapter that has `options`."""
    robots = []

    def start(
        *options: str, wrapper: Sequence[str] = (), agent_options: Sequence[str] = ()
    ) -> Ros2Robot:
        sandbox = shared_cluster.sandbox
        (agent,) = shared_cluster.enrol_agents(sandbox.create_name("ros2"), options=agent_options)
        agent.start_process()
        robots.append(Ros2Robot(sandbox, agent, *options, wrapper=wrapper))
        return robots[-1]

    yield start
    for robot in robots:
        robot.close()
