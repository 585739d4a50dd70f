"""Finds the vehicles of retired robots, whose records have neither a site nor labels."""

import json
from collections import deque

from qlease_vda5050.registry import (
    MANUFACTURER_LABEL,
    SERIAL_NUMBER_LABEL,
    Vehicle,
    list_robots,
    parse_vehicle,
    run_robot_command,
)

# Bounds the commands of one poll, because the number of retired robots only grows.
RECHECK_COUNT_MAX = 4

# A robot's ID and version. A released ID can be retired again, with a higher version.
Retirement = tuple[str, int]


class RetiredRobots:
    """The retired robots of one site. Each robot's history is read until it is available."""

    def __init__(self, program: str, site: str) -> None:
        self._program = program
        self._site = site
        self._checked: set[Retirement] = set()
        self._vehicles: dict[Retirement, Vehicle | None] = {}
        self._enrolled_again: set[Vehicle] = set()
        self._recheck_queue: deque[Retirement] = deque()

    def fetch_vehicles(self) -> dict[str, Vehicle | None]:
        """Return each retired robot's vehicle by robot ID, unless it was enrolled again."""
        robots = list_robots(self._program, "--status=retired")
        retirements = {(robot["id"], robot["version"]) for robot in robots}
        self._recheck_queue = deque(item for item in self._recheck_queue if item in retirements)
        for _ in range(min(len(self._recheck_queue), RECHECK_COUNT_MAX)):
            self._check_retirement(self._recheck_queue[0])
            self._recheck_queue.popleft()
        for retirement in retirements - self._checked:
            self._check_retirement(retirement)
            self._checked.add(retirement)
        return {
            robot_id: vehicle
            for (robot_id, version), vehicle in self._vehicles.items()
            if (robot_id, version) in retirements and vehicle not in self._enrolled_again
        }

    def _check_retirement(self, retirement: Retirement) -> None:
        """Read the state of one retired robot, and queue a recheck if that state can change."""
        if retirement not in self._vehicles:
            explanation = json.loads(
                run_robot_command(self._program, "explain", "--", retirement[0])
            )
            labels = explanation.get("former_labels")
            if labels is not None:
                if explanation["former_site"] != self._site:
                    return
                self._vehicles[retirement] = parse_vehicle(labels)
        if vehicle := self._vehicles.get(retirement):
            if list_robots(
                self._program,
                f"--label={MANUFACTURER_LABEL}={vehicle.manufacturer}",
                f"--label={SERIAL_NUMBER_LABEL}={vehicle.serial_number}",
            ):
                self._enrolled_again.add(vehicle)
            else:
                self._enrolled_again.discard(vehicle)
        self._recheck_queue.append(retirement)
