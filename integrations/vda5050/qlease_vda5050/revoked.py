"""Finds the vehicles of revoked robots."""

from qlease_vda5050.registry import Vehicle, fetch_revoked_robots, parse_vehicle
from qlease_vda5050.watch import Changes


class RevokedRobots:
    """The revoked robots of one site."""

    def __init__(self, program: str, site: str) -> None:
        self._program = program
        self._site = site
        self._vehicles: dict[str, Vehicle | None] = {}
        self._is_list_stale = True

    def apply_changes(self, changes: Changes) -> bool:
        """Return whether the last result of `fetch_vehicles` can be stale."""
        previous = self._vehicles.copy() if changes.robots else self._vehicles
        for robot_id, robot in changes.robots.items():
            if (robot["site"], robot["status"]) == (self._site, "revoked"):
                self._vehicles[robot_id] = parse_vehicle(robot["labels"])
            else:
                self._vehicles.pop(robot_id, None)
        needs_list = (
            changes.has_gap
            or changes.is_overdue
            or changes.may_add_revoked
            or not changes.bulk_robot_ids.isdisjoint(self._vehicles)
        )
        self._is_list_stale |= needs_list
        return needs_list or self._vehicles != previous

    def fetch_vehicles(self) -> dict[str, Vehicle | None]:
        if self._is_list_stale:
            self._vehicles = fetch_revoked_robots(self._program, self._site)
            self._is_list_stale = False
        return self._vehicles.copy()
