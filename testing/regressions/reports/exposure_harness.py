"""Names neighbours to an agent, and reads `robot explain --contacts`."""

import datetime
import json
import socket

from reports_harness import run_qlease


def format_time(offset_s=0):
    time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=offset_s)
    return time.isoformat()


def check_surroundings(agent, neighbours=(), approaching=()):
    """Returns whether the agent accepted the call."""
    request = {
        "method": "check_surroundings",
        "zone": "dock",
        "neighbours": neighbours,
        "approaching": approaching,
    }
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(f"{agent.robot_id}/agent.sock")
        connection.sendall(json.dumps(request).encode() + b"\n")
        with connection.makefile() as stream:
            stream.readline()
            return json.loads(stream.readline())["type"] == "surroundings"


def read_exposure(robot_id, options=""):
    result = run_qlease(f"robot explain {robot_id} --contacts --output json {options}")
    return json.loads(result.stdout)["exposure"]


def list_contact_ids(exposure):
    return [contact["id"] for contact in exposure["contacts"]]
