"""A lift door that challenges each robot on entry and always permits exit.

Usage: lift_with_challenge.py AGENT_SOCKET ZONE_NAME

The lift runs an agent of its own. Standard input and output stand for its channel to the robots,
which needs no protection. A robot computes its response with `Client.answer_challenge`.
"""

import sys

import qlease


class LiftDoor:
    """Serves one request for entry at a time."""

    def __init__(self, socket_path: str, zone: str) -> None:
        self._socket_path = socket_path
        self._zone = zone
        self._challenge: qlease.Challenge | None = None

    def handle_command(self, line: str) -> str:
        try:
            match line.split():
                case ["exit"]:
                    # A revocation, an outage or a dead agent must not lock a robot in the lift.
                    return "permitted"
                case ["enter", robot_id]:
                    client = qlease.Client(self._socket_path)
                    self._challenge = client.challenge_robot(robot_id, self._zone)
                    return f"challenge {self._challenge.nonce.hex()}"
                case ["response", response] if self._challenge:
                    self._challenge.verify_response(bytes.fromhex(response))
                    return "permitted"
        except (qlease.QleaseError, ValueError) as error:
            return f"denied: {error}"
        return "error: expected `enter ROBOT_ID` and then `response HEX`, or `exit`"


if __name__ == "__main__":
    socket_path, zone = sys.argv[1:]
    door = LiftDoor(socket_path, zone)
    for command in sys.stdin:
        print(door.handle_command(command), flush=True)
