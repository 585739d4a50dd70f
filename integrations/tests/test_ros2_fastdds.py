"""The ROS 2 adapter against real agents and a Fast DDS node, on loopback only."""

import json

import pytest
from harness import TARGET_DIRECTORY, Workspace, wait_until

DOMAIN_ID = 78


@pytest.mark.parametrize("command_type", ["Twist", "TwistStamped"])
def test_robot_slows_down_beside_a_revoked_neighbour_and_without_its_input(
    workspace: Workspace, command_type: str
) -> None:
    agent, peer_id = workspace.start_agent(), workspace.start_agent().robot_id
    workspace.environment |= {"ROS_LOCALHOST_ONLY": "1", "ROS_DOMAIN_ID": str(DOMAIN_ID)}
    workspace.start_adapter(agent.socket_path, "--zone-input=zone", "--neighbour-input=neighbours")
    neighbour_path = workspace.directory / "neighbours.json"
    node = workspace.start_program(
        TARGET_DIRECTORY / "fastdds/fastdds_node", DOMAIN_ID, command_type, neighbour_path
    )

    def wait_for_outputs(**expected: object) -> None:
        def check_outputs() -> bool:
            line = node.read_last_line()
            outputs = json.loads(line) if line.startswith("{") else {"verdicts": {}}
            return (outputs | outputs["verdicts"]).items() >= expected.items()

        wait_until(check_outputs, timeout_s=30)

    neighbour_path.write_text(json.dumps([peer_id]))
    wait_for_outputs(speed=1.2, limit=0, level=0, trusted=[peer_id], last_key="untrusted")
    workspace.revoke_robot(peer_id)
    untrusted = [{"robot_id": peer_id, "reason": "grant_removed"}]
    wait_for_outputs(speed=0.3, limit=0.3, level=1, trusted=[], untrusted=untrusted)
    neighbour_path.write_text(json.dumps({"neighbours": [], "approaching": [peer_id]}))
    wait_for_outputs(speed=1.2, limit=0, level=0, untrusted=[])
    neighbour_path.unlink()
    wait_for_outputs(speed=0.3, limit=0.3, level=2, reason="missing_input")
