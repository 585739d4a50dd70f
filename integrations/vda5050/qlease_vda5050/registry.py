"""Gets the vehicles to pause from `qlease robot watch`, which verifies the replicas' replies."""

import json
import logging
import select
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

MANUFACTURER_LABEL = "vda5050.manufacturer"
SERIAL_NUMBER_LABEL = "vda5050.serial_number"

RESTART_DELAY_S = 1

# The command prints a line every second.
HEARTBEAT_TIMEOUT_S = 5

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Vehicle:
    """A robot's identity in VDA 5050."""

    manufacturer: str
    serial_number: str


def parse_vehicle(labels: dict[str, str]) -> Vehicle | None:
    """Return None unless both labels are present and each is valid as one MQTT topic level."""
    levels = [labels.get(MANUFACTURER_LABEL, ""), labels.get(SERIAL_NUMBER_LABEL, "")]
    # A broker closes the connection at a Unicode noncharacter, which would stop all pauses.
    return (
        Vehicle(*levels)
        if all(level and level.isprintable() and set(level).isdisjoint("/+#$") for level in levels)
        else None
    )


def follow_registry(program: str, site: str, set_vehicles: Callable[[set[Vehicle]], None]) -> None:
    """Call `set_vehicles` for each new list. An outage changes nothing, so it pauses no robot."""
    command = [program, "robot", "watch", f"--site={site}", "--log-format=text"]
    command += [f"--label-key={key}" for key in (MANUFACTURER_LABEL, SERIAL_NUMBER_LABEL)]
    vehicles: set[Vehicle] = set()
    messages: set[str] = set()
    while True:
        # These stay paused until the new command has read the whole list.
        earlier_vehicles = vehicles
        try:
            for listing in read_lists(command):
                vehicles = set() if listing["is_complete"] else earlier_vehicles.copy()
                previous_messages, messages = messages, set()
                for robot in listing["robots"]:
                    vehicle = parse_vehicle(robot["labels"] or {})
                    if vehicle and not robot["successor_id"]:
                        vehicles.add(vehicle)
                    messages.add(describe_robot(robot, vehicle))
                set_vehicles(vehicles)
                for message in sorted(messages - previous_messages):
                    logger.warning("%s", message)
        except OSError as error:
            logger.warning("cannot read revocations: %s", error)
        time.sleep(RESTART_DELAY_S)


def describe_robot(robot: dict[str, Any], vehicle: Vehicle | None) -> str:
    if successor_id := robot["successor_id"]:
        return (
            f"retired robot {robot['id']} is not paused: "
            f"the active robot {successor_id} has its labels"
        )
    status = "retired, or moved while revoked" if robot["has_left"] else "revoked"
    return f"robot {robot['id']} is {status}: {vehicle or 'no valid vda5050 labels'}"


def read_lists(command: list[str]) -> Iterator[dict[str, Any]]:
    """Yield each list that `command` prints, and raise OSError once it ends or is silent."""
    # The command exits at its next line once this process no longer holds the pipes.
    with subprocess.Popen(command, 0, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout is not None and process.stderr is not None
        partial_lines = {process.stdout: b"", process.stderr: b""}
        try:
            while partial_lines:
                pipes = select.select(list(partial_lines), [], [], HEARTBEAT_TIMEOUT_S)[0]
                if not pipes:
                    raise OSError(f"qlease robot watch is silent for {HEARTBEAT_TIMEOUT_S} s")
                for pipe in pipes:
                    data = pipe.read(1 << 20)
                    *lines, partial_lines[pipe] = (partial_lines[pipe] + data).split(b"\n")
                    if not data:
                        del partial_lines[pipe]
                    for line in filter(None, lines):
                        if pipe is process.stdout:
                            yield json.loads(line)
                        else:
                            logger.warning("qlease: %s", line.decode(errors="replace"))
        finally:
            process.kill()
    raise OSError("qlease robot watch has ended")
