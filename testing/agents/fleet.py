"""The robots' applications: they check their surroundings, and measure as the simulator does."""

import asyncio
import json
import math
import random
import time
from collections import Counter
from pathlib import Path
from typing import Any

from audit.recorder.deployment import format_address

from agents.deployment import ZONE, Address

NEIGHBOUR_COUNT, POOL_SIZE, MEAN_CONTACT_S = 10, 22, 4.0
CHECK_INTERVAL_S, CONTACT_GRACE_S, QUALIFYING_TIME_S = 0.1, 0.5, 2.5
CHECK_LAG_MAX_S = 0.02
BOOT_SPREAD_S = 2
# The content of the simulator's `fleet.workload_file`.
Workload = dict[str, list[Any]]


def read_clock_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Robot:
    """A subscriber to one agent. All times are seconds of `CLOCK_BOOTTIME`."""

    def __init__(self, robot_id: str, address: Address) -> None:
        self.robot_id = robot_id
        self.address = address
        self.is_admitted = True
        self.running_since_s = math.inf
        self.normal_until_s = 0.0
        self.near_robots: set[Robot] = set()
        # When the planner first listed each neighbour.
        self.contact_starts_s: dict[Robot, float] = {}
        self.trusted_until_s: dict[str, float] = {}
        # The latest deadline of any trusting verdict, by peer.
        self.trusted_until_max_s: dict[str, float] = {}
        self._writer: asyncio.StreamWriter | None = None

    async def connect(self, socket_path: Path) -> None:
        reader, self._writer = await asyncio.open_unix_connection(socket_path)
        self._read_task = asyncio.create_task(self._read_updates(reader))
        self.running_since_s = read_clock_s()
        self.contact_starts_s.clear()
        self._send_request(method="subscribe")

    async def disconnect(self) -> None:
        """Close the connection, and raise any error that the agent reported."""
        writer, self._writer, self.running_since_s = self._writer, None, math.inf
        if writer:
            writer.close()
            await self._read_task
        self.normal_until_s = 0.0
        self.trusted_until_s.clear()

    def is_eligible(self, now_s: float) -> bool:
        return self.is_admitted and self.running_since_s + QUALIFYING_TIME_S <= now_s

    def is_degraded(
        self, now_s: float, peers: set["Robot"], grace_s: float = CONTACT_GRACE_S
    ) -> bool:
        """Return whether the robot lacks a lease, or distrusts one of `peers` after `grace_s`."""
        return self.normal_until_s <= now_s or any(
            self.trusted_until_s.get(peer.robot_id, 0) <= now_s
            for peer, start_s in self.contact_starts_s.items()
            if peer in peers and start_s + grace_s <= now_s
        )

    async def run_planner(self, phase_s: float, begins_contacts: bool) -> None:
        """Pass `near_robots` to the agent at 10 Hz, until cancelled."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S - (read_clock_s() - phase_s) % CHECK_INTERVAL_S)
            previous, now_s = self.contact_starts_s, read_clock_s()
            self.contact_starts_s = {peer: previous.get(peer, now_s) for peer in self.near_robots}
            if not begins_contacts:
                robot_ids = [peer.robot_id for peer in self.near_robots]
                self._send_request(method="check_surroundings", zone=ZONE, neighbours=robot_ids)
                continue
            for peer in previous.keys() - self.near_robots:
                self._send_request(method="end_contact", robot_id=peer.robot_id)
            for peer in self.near_robots - previous.keys():
                address = format_address(peer.address)
                self._send_request(method="begin_contact", robot_id=peer.robot_id, address=address)

    def _send_request(self, **request: object) -> None:
        if self._writer:
            self._writer.write(json.dumps(request).encode() + b"\n")

    async def _read_updates(self, reader: asyncio.StreamReader) -> None:
        while (line := await reader.readline()).endswith(b"\n"):
            message = json.loads(line)
            if message["type"] == "error":
                raise RuntimeError(f"agent {self.robot_id} answered {message}")
            if message["type"] != "update":
                continue
            motion = message["motion"]
            self.normal_until_s = (
                motion["valid_until_us"] / 1e6 if motion["mode"] == "normal" else 0
            )
            for robot_id, peer in message["peers"].items():
                deadline_s = peer["valid_until_us"] / 1e6 if peer["zones"] else 0
                self.trusted_until_s[robot_id] = deadline_s
                self.trusted_until_max_s[robot_id] = max(
                    deadline_s, self.trusted_until_max_s.get(robot_id, 0)
                )


async def run_planners(robots: list[Robot], seed: int, begins_contacts: bool) -> None:
    generator = random.Random(seed)
    await asyncio.gather(
        *(
            robot.run_planner(generator.uniform(0, CHECK_INTERVAL_S), begins_contacts)
            for robot in robots
        )
    )


async def run_contacts(robots: list[Robot], seed: int) -> None:
    """Let each robot meet the `POOL_SIZE` robots nearest to it on a ring, until cancelled."""

    async def run_pair(first: Robot, second: Robot) -> None:
        generator = random.Random(f"{seed} {first.robot_id} {second.robot_id}")
        mean_separation_s = MEAN_CONTACT_S * (POOL_SIZE / NEIGHBOUR_COUNT - 1)
        # As in the simulator, a robot boots among its neighbours.
        if generator.random() >= NEIGHBOUR_COUNT / POOL_SIZE:
            await asyncio.sleep(generator.expovariate(1 / mean_separation_s))
        while True:
            first.near_robots.add(second)
            second.near_robots.add(first)
            await asyncio.sleep(generator.expovariate(1 / MEAN_CONTACT_S))
            first.near_robots.remove(second)
            second.near_robots.remove(first)
            await asyncio.sleep(generator.expovariate(1 / mean_separation_s))

    distances = range(1, POOL_SIZE // 2 + 1)
    await asyncio.gather(
        *(
            run_pair(robot, robots[index - distance])
            for index, robot in enumerate(robots)
            for distance in distances
        )
    )


async def replay_meetings(robots: list[Robot], workload: Workload, warm_up_s: float) -> None:
    """Repeat the meetings of the simulator's `workload`.

    The meetings before its warm-up are timed from this call, and the others from the last boot.
    """
    events = sorted(
        (meeting[key], change, *meeting["robots"])
        for meeting in workload["meetings"]
        for key, change in (("start_s", 1), ("end_s", -1))
    )
    # Overlapping meetings of a pair are one contact.
    meeting_counts: Counter[tuple[int, int]] = Counter()
    origin_s, is_booting = read_clock_s() + BOOT_SPREAD_S + warm_up_s, True
    for time_s, change, first, second in events:
        if is_booting and time_s >= -warm_up_s:
            while (boot_s := max(robot.running_since_s for robot in robots)) == math.inf:
                await asyncio.sleep(CHECK_INTERVAL_S)
            origin_s, is_booting = boot_s + warm_up_s, False
        await asyncio.sleep(origin_s + time_s - read_clock_s())
        meeting_counts[first, second] += change
        apply_change = set.add if meeting_counts[first, second] else set.remove
        apply_change(robots[first].near_robots, robots[second])
        apply_change(robots[second].near_robots, robots[first])


async def count_checks(robots: list[Robot], counts: Counter[str]) -> None:
    """Check every eligible robot at 10 Hz and add the results to `counts`, until cancelled."""
    while True:
        due_s = read_clock_s() + CHECK_INTERVAL_S
        await asyncio.sleep(CHECK_INTERVAL_S)
        now_s = read_clock_s()
        counts["rounds"] += 1
        counts["late_rounds"] += now_s > due_s + CHECK_LAG_MAX_S
        eligible = {robot for robot in robots if robot.is_eligible(now_s)}
        for robot in eligible:
            counts["eligible"] += 1
            counts["peer_checks"] += len(eligible.intersection(robot.contact_starts_s))
            counts["conservative"] += robot.normal_until_s <= now_s
            counts["limited"] += robot.is_degraded(now_s, eligible, grace_s=0)
            counts["degraded"] += robot.is_degraded(now_s, eligible)
