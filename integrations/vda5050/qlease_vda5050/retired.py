"""Finds the vehicles of retired and released robots, whose records have no site or labels.

A robot that was moved to another site while revoked counts as retired from its former site.
"""

import json
import logging
import math
import threading
import time
from collections import deque
from contextlib import closing
from itertools import count
from queue import PriorityQueue
from typing import Any

from qlease_vda5050.history import has_left_site_revoked, has_only_actions, is_only_blocked
from qlease_vda5050.registry import (
    MANUFACTURER_LABEL,
    SERIAL_NUMBER_LABEL,
    RegistryError,
    SiteList,
    Vehicle,
    fetch_former_sites,
    list_robots,
    parse_vehicle,
    run_robot_command,
    stream_former_sites,
)
from qlease_vda5050.watch import Changes

# Bounds the simultaneous commands, and the rechecks that one poll starts.
WORKER_COUNT = 4

# How long a poll waits for pending checks before it returns the finished ones.
RESULT_TIMEOUT_S = 0.5

# The least interval of the list of the site's robots, which is read again after a gap.
SITE_LIST_INTERVAL_S = 3

# The interval of the list of blocked IDs while no change of one is reported.
BLOCKED_LIST_INTERVAL_S = 60

# How long after the end of a revocation a newly listed retirement counts as its cause.
RETIREMENT_DELAY_MAX_S = 10

# A robot's ID and version. A released ID can be retired again, with a higher version.
Retirement = tuple[str, int]

# The robot IDs and vehicles whose change invalidates the result of a check.
Dependencies = set[str | Vehicle]

logger = logging.getLogger(__name__)


class RetiredRobots:
    """The retired robots of one site. Each robot's history is read until it is available.

    Worker threads check the site's own robots first, and the newest retirements first among equals.
    """

    def __init__(self, program: str, site: str) -> None:
        self._program = program
        self._site = site
        self._site_robot_ids: set[str] = set()
        self._active_vehicles: set[Vehicle | None] = set()
        self._site_listed_at = -math.inf
        self._site_list: SiteList | None = None
        self._is_site_list_stale = True
        self._is_result_complete = True
        self._can_reuse_lists = False
        self._has_current_lists = False
        self._unblocked: set[Retirement] = set()
        self._blocked: set[Retirement] = set()
        self._blocked_list_deadline = -math.inf
        self._poll_numbers = count()
        self._listed: set[Retirement] = set()
        self._queue: PriorityQueue[tuple[bool, int, float, Retirement]] = PriorityQueue()
        # Guards the fields below, and signals each finished check.
        self._condition = threading.Condition()
        self._pending_count = 0
        self._recheck_queue: deque[Retirement] = deque()
        self._dependencies: dict[Retirement, Dependencies] = {}
        self._changes_during_check: dict[Retirement, Dependencies] = {}
        self._gap_count = 0
        self._vehicles: dict[Retirement, Vehicle | None] = {}
        self._enrolled_again: set[Vehicle] = set()
        # Each revoked robot's vehicle, with the time until which a retirement inherits it.
        self._revoked: dict[str, tuple[Vehicle | None, float]] = {}
        # The inherited vehicles of the retirements that wait for their first check.
        self._unchecked_vehicles: dict[Retirement, Vehicle | None] = {}
        # The retirements whose truncated history can omit a move from the site while revoked.
        self._ambiguous: set[Retirement] = set()
        # The IDs whose former sites did not include the site. `_site_robot_ids` takes precedence.
        self._other_site_robot_ids: set[str] = set()
        self._logged_messages: dict[Retirement, str | None] = {}
        self._workers = [
            threading.Thread(target=self._run_checks, daemon=True) for _ in range(WORKER_COUNT)
        ]
        for worker in self._workers:
            worker.start()

    def get_site_list(self) -> SiteList | None:
        """Return the latest list of the site's robots. Any thread may call this."""
        return self._site_list

    def record_revoked(self, vehicles: dict[str, Vehicle | None]) -> None:
        """Keep `vehicles` paused between a retirement and its check. Any thread may call this."""
        now = time.monotonic()
        with self._condition:
            self._revoked = {
                robot_id: (vehicle, min(deadline, now + RETIREMENT_DELAY_MAX_S))
                for robot_id, (vehicle, deadline) in self._revoked.items()
                if deadline > now
            } | {robot_id: (vehicle, math.inf) for robot_id, vehicle in vehicles.items()}

    def apply_changes(self, changes: Changes) -> bool:
        """Start rechecks, and return whether the last result of `fetch_vehicles` can be stale."""
        is_stale = changes.has_gap or changes.is_overdue
        if changes.robots or changes.bulk_robot_ids:
            is_stale |= self._apply_robots(changes)
        self._has_current_lists &= not is_stale
        self._can_reuse_lists = self._has_current_lists
        with self._condition:
            if changes.has_gap:
                self._gap_count += 1
                self._is_site_list_stale = True
                self._blocked_list_deadline = -math.inf
                self._recheck_queue.extend(self._dependencies)
                self._dependencies.clear()
        return is_stale or not self._is_result_complete

    def _apply_robots(self, changes: Changes) -> bool:
        """Return whether the lists of retirements must be read again."""
        changed: Dependencies = {*changes.robots, *changes.bulk_robot_ids, *changes.bulk_vehicles}
        self._site_robot_ids |= changes.bulk_site_robot_ids
        for robot_id, robot in changes.robots.items():
            if vehicle := parse_vehicle(robot["labels"]):
                changed.add(vehicle)
            if robot["site"] == self._site:
                self._site_robot_ids.add(robot_id)
        self._update_retirements(changes.robots)
        with self._condition:
            for concurrent_changes in self._changes_during_check.values():
                concurrent_changes.update(changed)
            affected = [item for item, keys in self._dependencies.items() if keys & changed]
            for item in affected:
                del self._dependencies[item]
                self._start_recheck(item)
            self._recheck_vehicles({key for key in changed if isinstance(key, Vehicle)})
        self._is_result_complete &= not affected
        needs_lists = any(
            robot_id in changes.bulk_robot_ids and self._may_be_site_robot(robot_id)
            for robot_id, _ in self._unblocked | self._blocked
        ) or (
            changes.may_remove_robots
            and not changes.bulk_robot_ids.isdisjoint(self._site_robot_ids)
        )
        if needs_lists:
            self._blocked_list_deadline = -math.inf
        return needs_lists

    def _may_be_site_robot(self, listed_id: str) -> bool:
        with self._condition:
            return bool(
                listed_id in self._site_robot_ids or self._pending_count or self._recheck_queue
            )

    def _update_retirements(self, robots: dict[str, dict[str, Any]]) -> None:
        """Apply the records of `robots` to the lists, unless a list has the same or a newer one."""
        newer_robots = robots.copy()
        site_ids = robots.keys() & self._site_robot_ids
        for retirements in self._unblocked, self._blocked:
            for robot_id, version in [item for item in retirements if item[0] in robots]:
                if version < robots[robot_id]["version"]:
                    retirements.remove((robot_id, version))
                    if self._may_be_site_robot(robot_id):
                        site_ids.add(robot_id)
                    self._is_result_complete = False
                else:
                    newer_robots.pop(robot_id, None)
        for robot_id, robot in newer_robots.items():
            if robot["site"] is None or (
                robot_id in site_ids and self._is_revoked_elsewhere(robot)
            ):
                retirements = self._blocked if robot["status"] == "revoked" else self._unblocked
                retirements.add((robot_id, robot["version"]))
                self._is_result_complete = False

    def _is_revoked_elsewhere(self, robot: dict[str, Any]) -> bool:
        return (
            robot["status"] == "revoked"
            and robot["site"] != self._site
            and parse_vehicle(robot["labels"]) is not None
        )

    def fetch_vehicles(self) -> dict[str, Vehicle | None]:
        """Return each checked robot's vehicle by robot ID, unless it was enrolled again."""
        if not all(worker.is_alive() for worker in self._workers):
            raise RuntimeError("a worker that checks retirements stopped")
        self._refresh_site_robot_ids()
        # The lists cover all sites, so a poll that only waits for checks does not repeat them.
        can_reuse_lists, self._can_reuse_lists = self._can_reuse_lists, False
        retirements = (
            self._unblocked | self._blocked if can_reuse_lists else self._list_retirements()
        )
        self._has_current_lists = True
        self._schedule_checks(retirements)
        with self._condition:
            self._condition.wait_for(lambda: self._pending_count == 0, RESULT_TIMEOUT_S)
            self._is_result_complete = not (
                self._pending_count or self._recheck_queue or self._is_site_list_stale
            )
            vehicles = self._unchecked_vehicles | self._vehicles
            return {
                robot_id: vehicle
                for (robot_id, version), vehicle in vehicles.items()
                if (robot_id, version) in retirements and vehicle not in self._enrolled_again
            }

    def _list_retirements(self) -> set[Retirement]:
        """Return the retired, released and blocked IDs, and other sites' revoked vehicles."""
        # In another order, a release or block between two commands would hide its robot.
        unblocked = {
            (robot["id"], robot["version"])
            for status in ("retired", "unenrolled")
            for robot in list_robots(self._program, f"--status={status}")
        }
        # Only the list of all sites' revoked robots has the blocked IDs, and it can be large.
        if unblocked != self._unblocked or time.monotonic() >= self._blocked_list_deadline:
            self._blocked = {
                (robot["id"], robot["version"])
                for robot in list_robots(self._program, "--status=revoked")
                if robot["site"] is None or self._is_revoked_elsewhere(robot)
            }
            self._unblocked = unblocked
            self._blocked_list_deadline = time.monotonic() + BLOCKED_LIST_INTERVAL_S
        return unblocked | self._blocked

    def _schedule_checks(self, retirements: set[Retirement]) -> None:
        poll_number = next(self._poll_numbers)
        with self._condition:
            for retirement in self._dependencies.keys() - retirements:
                del self._dependencies[retirement]
                self._listed.discard(retirement)
            due = list(retirements - self._listed)
            for retirement in due:
                vehicle, deadline = self._revoked.get(retirement[0], (None, -math.inf))
                if time.monotonic() < deadline:
                    self._unchecked_vehicles[retirement] = vehicle
            while self._recheck_queue and self._pending_count + len(due) < WORKER_COUNT:
                if (retirement := self._recheck_queue.popleft()) in retirements:
                    due.append(retirement)
                else:
                    self._listed.discard(retirement)
            self._listed.update(due)
            self._pending_count += len(due)
            unattributed = {item for item in due if item[0] not in self._site_robot_ids}
            if len(unattributed) > WORKER_COUNT or unattributed & self._ambiguous:
                due = [item for item in due if item not in unattributed]
                threading.Thread(
                    target=self._schedule_site_checks,
                    args=(unattributed, poll_number, not unattributed.isdisjoint(self._blocked)),
                    daemon=True,
                ).start()
            for entry in sorted(
                (item[0] not in self._site_robot_ids, -poll_number, math.inf, item) for item in due
            ):
                self._queue.put(entry)

    def _schedule_site_checks(
        self, retirements: set[Retirement], poll_number: int, has_revoked: bool
    ) -> None:
        """Queue the pending `retirements`, except those that one command finds in other sites."""
        try:
            with closing(stream_former_sites(self._program, has_revoked)) as rows:
                for index, (robot_id, version, sites) in enumerate(rows):
                    if (item := (robot_id, version)) not in retirements:
                        continue
                    retirements.remove(item)
                    if self._site in sites:
                        with self._condition:
                            self._site_robot_ids.add(robot_id)
                    if self._site in sites or not sites:
                        self._queue.put((True, -poll_number, index if sites else math.inf, item))
                    else:
                        with self._condition:
                            self._other_site_robot_ids.add(robot_id)
                            self._unchecked_vehicles.pop(item, None)
                            self._pending_count -= 1
                            self._condition.notify()
                    if not retirements:
                        break
        except RegistryError as error:
            logger.warning("cannot read the sites of retired robots at once: %s", error)
        for item in retirements:
            self._queue.put((True, -poll_number, math.inf, item))

    def _refresh_site_robot_ids(self) -> None:
        is_required = self._is_site_list_stale or len(self._recheck_queue) > WORKER_COUNT
        if is_required and time.monotonic() >= self._site_listed_at + SITE_LIST_INTERVAL_S:
            self._site_listed_at = time.monotonic()
            robots = list_robots(self._program, f"--site={self._site}")
            robot_ids = frozenset(robot["id"] for robot in robots)
            self._site_list = SiteList(self._site_listed_at, robot_ids)
            self._site_robot_ids.update(robot_ids)
            active_vehicles = {
                parse_vehicle(robot["labels"]) for robot in robots if robot["status"] == "active"
            }
            added = active_vehicles - self._enrolled_again
            removed = self._active_vehicles - active_vehicles
            self._recheck_vehicles((added | removed) - {None})
            self._active_vehicles = active_vehicles
            if self._is_site_list_stale:
                # A robot that has left the site since the lists of retirements is in none of them.
                self._has_current_lists, self._blocked_list_deadline = False, -math.inf
            self._is_site_list_stale = False

    def _recheck_vehicles(self, vehicles: set[Vehicle | None]) -> None:
        """Check the retirements of `vehicles` out of turn, but after the site's new ones."""
        with self._condition:
            for item in [
                item for item in self._recheck_queue if self._vehicles.get(item) in vehicles
            ]:
                self._recheck_queue.remove(item)
                self._start_recheck(item)

    def _start_recheck(self, retirement: Retirement) -> None:
        self._pending_count += 1
        self._queue.put((False, 1, 0, retirement))

    def _run_checks(self) -> None:
        while True:
            *_, retirement = self._queue.get()
            with self._condition:
                self._changes_during_check[retirement] = set()
                gap_count = self._gap_count
            try:
                dependencies = self._check_retirement(retirement)
                with self._condition:
                    self._unchecked_vehicles.pop(retirement, None)
            except RegistryError as error:
                dependencies = None
                self._log_state(retirement, f"cannot be checked: {error}")
            with self._condition:
                concurrent_changes = self._changes_during_check.pop(retirement)
                if dependencies is None or (dependencies and gap_count != self._gap_count):
                    self._recheck_queue.append(retirement)
                elif dependencies & concurrent_changes:
                    self._start_recheck(retirement)
                elif dependencies:
                    self._dependencies[retirement] = dependencies
                self._pending_count -= 1
                self._condition.notify()

    def _check_retirement(self, retirement: Retirement) -> Dependencies | None:
        """Read the state of one retired robot. Return None if the check must be repeated."""
        if retirement in self._vehicles:
            vehicle = self._vehicles[retirement]
        else:
            explanation = json.loads(
                run_robot_command(self._program, "explain", "--", retirement[0])
            )
            site, labels = explanation.get("former_site"), explanation.get("former_labels")
            if (robot := explanation.get("robot")) and robot["site"] is not None:
                if not explanation["history"]:
                    return None
                site, labels = robot["site"], robot["labels"]
                if robot["status"] == "active":
                    return set()
            has_left = has_left_site_revoked(explanation["history"], self._site)
            if has_left is None and site not in (None, self._site):
                with self._condition:
                    self._ambiguous.add(retirement)
                    has_left = retirement[0] in self._site_robot_ids
                    if not has_left and retirement[0] not in self._other_site_robot_ids:
                        # `_schedule_checks` reads the former sites before it repeats the check.
                        return None
            if has_left:
                site = self._site
            elif robot and robot["site"] is not None:
                return set()
            if site not in (None, self._site) or is_only_blocked(explanation["history"]):
                return set()
            if site is None or labels is None:
                self._log_state(retirement, "is not paused: its site and labels are unavailable")
                actions = ("block", "revoke", "release", "retire")
                return set() if has_only_actions(explanation["history"], *actions) else None
            vehicle = parse_vehicle(labels)
        robots = self._list_vehicle_robots(vehicle) if vehicle else []
        # An ambiguous history must not pause the vehicle of any site's active robot.
        is_ambiguous = retirement in self._ambiguous
        successor_ids = [
            robot["id"]
            for robot in robots
            if robot["status"] == "active"
            and (is_ambiguous or robot["site"] == self._site or self._was_in_site(robot["id"]))
        ]
        message = f"is not paused: the active robot {', '.join(successor_ids)} has its labels"
        self._log_state(retirement, message if successor_ids else None)
        with self._condition:
            self._vehicles[retirement] = vehicle
            self._site_robot_ids.add(retirement[0])
            if vehicle and successor_ids:
                self._enrolled_again.add(vehicle)
            elif vehicle:
                self._enrolled_again.discard(vehicle)
        # A bulk reinstatement or move can make any of `robots` a successor, and names only its ID.
        return {vehicle, *(robot["id"] for robot in robots)} if vehicle else set()

    def _list_vehicle_robots(self, vehicle: Vehicle) -> list[dict[str, Any]]:
        robots = list_robots(
            self._program,
            f"--label={MANUFACTURER_LABEL}={vehicle.manufacturer}",
            f"--label={SERIAL_NUMBER_LABEL}={vehicle.serial_number}",
        )
        # The filter ignores letter case, and MQTT topics do not.
        return [robot for robot in robots if parse_vehicle(robot["labels"]) == vehicle]

    def _was_in_site(self, robot_id: str) -> bool:
        """Return whether a robot of another site has been moved there from this one."""
        history = json.loads(run_robot_command(self._program, "explain", "--", robot_id))["history"]
        for event in history:
            if event["action"] in ("enrol", "enrol_revoked", "move"):
                if event["details"].startswith(f"site {self._site};"):
                    return True
                if event["action"] != "move":
                    return False
        # The history is truncated.
        if robot_id in self._site_robot_ids:
            return True
        if self._site not in fetch_former_sites(self._program, robot_id):
            return False
        with self._condition:
            self._site_robot_ids.add(robot_id)
        return True

    def _log_state(self, retirement: Retirement, message: str | None) -> None:
        with self._condition:
            if message and message != self._logged_messages.get(retirement):
                logger.warning("retired robot %s %s", retirement[0], message)
            self._logged_messages[retirement] = message
