#!/usr/bin/env -S python3 -B
"""An admitted robot's response takes 3.2 s to reach the lift. In the control, it arrives at once."""

import ctypes
import time

from client_fixture import LibraryClient, run_reproduction, wait_until

RESPONSE_DELAY_S = 3.2


def reproduce_bug(cluster):
    robot, lift = (LibraryClient(cluster.start_agent(name)) for name in ("amr-1", "lift-1"))
    library, challenge = lift.library, ctypes.c_void_p()
    library.qlease_get_last_error.restype = ctypes.c_char_p
    nonce, response = ctypes.create_string_buffer(32), ctypes.create_string_buffer(24)

    def try_challenge():
        return not library.qlease_challenge_robot(
            lift.handle, b"amr-1", b"zone-0", ctypes.byref(challenge), nonce
        )

    wait_until(try_challenge, "the challenge")
    wait_until(
        lambda: not library.qlease_answer_challenge(robot.handle, b"lift-1", nonce, response),
        "the response",
    )
    time.sleep(0 if cluster.is_control else RESPONSE_DELAY_S)
    if library.qlease_verify_response(challenge, response, None):
        return True, f"the lift rejects the robot: {library.qlease_get_last_error().decode()}"
    return False, "the lift admits the robot"


run_reproduction(reproduce_bug)
