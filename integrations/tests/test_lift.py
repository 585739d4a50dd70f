"""A lift with an agent of its own, against `qlease dev`."""

import runpy
import time

import pytest
from harness import REPOSITORY, Agent, Workspace

EXAMPLE = REPOSITORY / "bindings/python/examples/lift_with_challenge.py"


def test_lift_admits_only_the_key_holder_and_always_permits_exit(workspace: Workspace) -> None:
    lift, robot, impostor = (workspace.start_agent() for _ in range(3))
    door = runpy.run_path(str(EXAMPLE))["LiftDoor"](lift.socket_path, "zone-0")

    def request_entry(requester: Agent) -> str:
        reply = door.handle_command(f"enter {robot.robot_id}")
        if not reply.startswith("challenge"):
            return reply
        response = requester.client.answer_challenge(lift.robot_id, bytes.fromhex(reply.split()[1]))
        return door.handle_command(f"response {response.hex()}")

    for delay_s in [0, 0, 0, 0.1, 1, 2.7]:
        time.sleep(delay_s)
        assert request_entry(robot) == "permitted"
    lift.client.begin_contact(impostor.robot_id)
    assert request_entry(impostor).startswith("denied")
    with pytest.raises(ValueError, match="nonce"):
        robot.client.answer_challenge(lift.robot_id, b"")
    workspace.revoke_robot(robot.robot_id)
    time.sleep(2.5)
    assert request_entry(robot).startswith("denied")
    lift.program.stop_process()
    assert request_entry(robot).startswith("denied")
    assert door.handle_command("exit") == "permitted"
