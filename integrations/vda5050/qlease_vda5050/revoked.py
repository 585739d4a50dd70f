"""Finds the vehicles of revoked robots."""

from qlease_vda5050.registry import Vehicle, fetch_revoked_robots
from qlease_vda5050.watch import Changes


class RevokedRobots:
    """The revoked robots of one site."""

    def __init__(self, program: str, site: str) -> None:
        self._program = program
        self._site = site
        self._vehicles: dict[str, Vehicle | None] = {}

    def apply_changes(self, changes: Changes) -> bool:
        """Return whether the last result of `fetch_vehicles` can be stale."""
        return (
            changes.has_gap
            or changes.is_overdue
            or any(
                robot_id in self._vehicles
                or (robot["site"], robot["status"]) == (self._site, "revoked")
                for robot_id, robot in changes.robots.items()
            )
        )

    def fetch_vehicles(self) -> dict[str, Vehicle | None]:
        self._vehicles = fetch_revoked_robots(self._program, self._site)
        return self._vehicles
