#!/usr/bin/env python3
"""Act as each robot's planner, and print the Unix time and the count of slowed robots at 10 Hz."""

import json
import socket
import time

ROBOT_IDS = [f"amr-{index}" for index in range(12)]
# A robot meets its next neighbour at this interval, and names it as approaching for as long before.
MEETING_INTERVAL_S = 1.0


def is_slowed(robot_index: int) -> bool:
    meeting_index = int(time.monotonic() / MEETING_INTERVAL_S)
    peer_ids = ROBOT_IDS[robot_index + 1 :] + ROBOT_IDS[:robot_index]
    neighbour, approaching = (
        peer_ids[(meeting_index + offset) % len(peer_ids)] for offset in range(2)
    )
    request = {
        "method": "check_surroundings",
        "zone": "zone-0",
        "neighbours": [neighbour],
        "approaching": [approaching],
    }
    try:
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rw") as stream:
            connection.connect(f"{ROBOT_IDS[robot_index]}/agent.sock")
            stream.readline()
            print(json.dumps(request), file=stream, flush=True)
            return json.loads(stream.readline())["speed_limit_m_s"] is not None
    except OSError:
        return True


if __name__ == "__main__":
    while True:
        slowed_count = sum(map(is_slowed, range(len(ROBOT_IDS))))
        print(f"{time.time():.3f} {slowed_count}", flush=True)
        time.sleep(0.1)
