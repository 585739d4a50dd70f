"""Key rotations that agents have downloaded in advance."""

from .harness import Cluster, assert_holds, wait_until
from .harness.network import drop_packets

# This ID's phase makes its agent check for a preview about 10 s after its start.
ROBOT_ID = "amr-5481"


def test_restarted_agent_follows_a_rotation_without_downloading_the_change(site: Cluster) -> None:
    (agent,) = site.start_agents(ROBOT_ID)
    preview_file = agent.state_directory / "epoch-preview.bin"
    wait_until(preview_file.exists, "the agent has stored the preview", 90)
    for process in (*site.replicas, agent):
        process.restart_process()
    agent.wait_for_lease()
    # Fragments (0x0140) of an object of more than 20: the change has 31, and a certificate 3.
    drop_packets("udp sport { 7500, 7501 } @th,64,16 0x0140 @th,152,8 > 20")
    site.rotate_keys(1)
    wait_until(lambda: agent.get_status()["epoch"] == 1, "the agent is in epoch 1")
    agent.wait_for_lease()
    assert_holds(agent.has_lease, "the agent has a lease of epoch 1", 4)
