"""Finds the vehicles of revoked robots."""

from collections.abc import Callable

from qlease_vda5050.registry import SiteList, Vehicle, fetch_revoked_robots, parse_vehicle
from qlease_vda5050.watch import Changes


class RevokedRobots:
    """The revoked robots of one site."""

    def __init__(
        self,
        program: str,
        site: str,
        get_site_list: Callable[[], SiteList | None] = lambda: None,
        record_revoked: Callable[[dict[str, Vehicle | None]], None] = lambda _: None,
    ) -> None:
        self._program = program
        self._site = site
        self._get_site_list = get_site_list
        self._record_revoked = record_revoked
        # The robots that any report has shown in the site.
        self._reported_ids: set[str] = set()
        self._vehicles: dict[str, Vehicle | None] = {}
        self._is_list_stale = True

    def apply_changes(self, changes: Changes) -> bool:
        """Return whether the last result of `fetch_vehicles` can be stale."""
        previous = self._vehicles.copy() if changes.robots else self._vehicles
        self._reported_ids |= changes.bulk_site_robot_ids
        for robot_id, robot in changes.robots.items():
            if robot["site"] == self._site:
                self._reported_ids.add(robot_id)
            if (robot["site"], robot["status"]) == (self._site, "revoked"):
                self._vehicles[robot_id] = parse_vehicle(robot["labels"])
            else:
                self._vehicles.pop(robot_id, None)
        needs_list = (
            changes.has_gap
            or changes.is_overdue
            or (changes.may_add_revoked and self._may_affect_site(changes))
            or not changes.bulk_robot_ids.isdisjoint(self._vehicles)
        )
        self._is_list_stale |= needs_list
        return needs_list or self._vehicles != previous

    def _may_affect_site(self, changes: Changes) -> bool:
        """Return whether a robot of the bulk changes can belong to the site."""
        site_list = self._get_site_list()
        return (
            site_list is None
            or site_list.start_time < changes.gap_time
            or not changes.bulk_robot_ids.isdisjoint(site_list.robot_ids | self._reported_ids)
        )

    def fetch_vehicles(self) -> dict[str, Vehicle | None]:
        if self._is_list_stale:
            self._vehicles = fetch_revoked_robots(self._program, self._site)
            self._is_list_stale = False
        self._record_revoked(self._vehicles)
        return self._vehicles.copy()
