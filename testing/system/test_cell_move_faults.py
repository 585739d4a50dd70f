"""Moves between cells whose client or cell is killed at each step, while operators revoke (R14)."""

import json
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from threading import Event
from typing import NamedTuple

import pytest

from .harness import Cells, Process, wait_until

STEPS = ("signed", "receive", "depart", "store_itinerary", "activate")
REVOCATION_BOUND_S = 2.5
MOVE = "robot move {} --to-site south --to-zone dock"


class Lease(NamedTuple):
    cell: str
    robot_id: str
    expiry: float


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@contextmanager
def record_leases(cells: Cells, robot_ids: Sequence[str]) -> Iterator[list[Lease]]:
    """Fetches the robots' leases from the gateways of both cells, as often as possible."""
    leases: list[Lease] = []
    has_ended = Event()

    def fetch_leases(name: str) -> None:
        while not has_ended.is_set():
            for robot_id in robot_ids:
                command = f"lease fetch {robot_id} --site {name} --out {name}.lease --timeout 1"
                result = cells[name].run_qlease(command, "--output=json", check=False)
                if result.returncode == 0:
                    lease = json.loads(result.stdout)
                    leases.append(Lease(name, robot_id, parse_time(lease["expires_at"])))

    with ThreadPoolExecutor(2) as executor:
        results = [executor.submit(fetch_leases, name) for name in ("north", "south")]
        try:
            yield leases
        finally:
            has_ended.set()
        for result in results:
            result.result()


def read_step_times(cells: Cells) -> dict[tuple[str, str], float]:
    """Returns when each step was applied, by robot ID and step."""
    times = {}
    for decision in cells.read_json("audit list --limit 1000"):
        for entry in decision["entries"]:
            robot_id = (
                entry["details"].split()[-1] if entry["action"] == STEPS[3] else entry["target"]
            )
            if entry["result"] == "applied":
                times[robot_id, entry["action"]] = parse_time(decision["created_at"])
    return times


def pause_moves(cells: Cells, steps: dict[str, str]) -> list[Process]:
    """Starts a move of each robot, and pauses its client once it has taken the robot's step."""
    clients = {robot_id: cells.start_change(MOVE.format(robot_id)) for robot_id in steps}
    remaining, deadline = dict(clients), time.monotonic() + 120
    while remaining:
        assert time.monotonic() < deadline, f"{list(remaining)} have not reached their step"
        # A client waits 700 ms for each step's receipts, so it takes at most one in this time.
        time.sleep(0.2)
        for client in remaining.values():
            client.pause_process()
        taken = set(read_step_times(cells))
        taken |= {(id_, STEPS[0]) for id_ in remaining if "Sending" in clients[id_].read_log()}
        remaining = {id_: clients[id_] for id_ in remaining if (id_, steps[id_]) not in taken}
        for client in remaining.values():
            client.resume_process()
    return list(clients.values())


@pytest.mark.cores(3)
@pytest.mark.parametrize("victims", ["client", "north", "south", "client,north,south"])
def test_move_survives_a_kill_at_each_step(cells: Cells, victims: str) -> None:
    kept_steps = {f"kept-{index}": step for index, step in enumerate(STEPS)}
    revoked_steps = {f"revoked-{index}": step for index, step in enumerate(STEPS)}
    agents = cells["north"].start_agents(*kept_steps, *revoked_steps)
    cells.submit_change("cell register")
    killed_cells = [cells[name] for name in victims.split(",") if name != "client"]
    acknowledgement_times = {}

    def revoke_robot(robot_id: str) -> None:
        command = (
            f"robot revoke {robot_id} --reason test --yes --timeout {3 if killed_cells else 60}"
        )
        exit_code = cells.run_qlease(command, check=False).returncode
        assert exit_code in ((4, 5) if killed_cells else (0,))
        if exit_code == 0:
            acknowledgement_times[robot_id] = time.time()

    with record_leases(cells, [agent.robot_id for agent in agents]) as leases:
        clients = pause_moves(cells, kept_steps | revoked_steps)
        for cell in killed_cells:
            for replica in cell.replicas:
                replica.kill_process()
        for client in clients:
            (client.kill_process if "client" in victims else client.resume_process)()
        with ThreadPoolExecutor() as executor:
            list(executor.map(revoke_robot, revoked_steps))
        for cell in killed_cells:
            cell.start_replicas()
        # The surviving clients and the resend finish the moves at the same time.
        resend = "decision resend --yes --timeout 30"
        wait_until(lambda: cells.run_qlease(resend, check=False).returncode != 4, "the resend ends")
        for client in clients:
            client.wait_for_exit(120)
        cells.run_qlease(resend)
        resend_time = time.time()
        statuses = {name: cells[name].get_robot_statuses() for name in ("north", "south")}
        for agent in agents:
            robot_id = agent.robot_id
            owners = [
                name for name in statuses if statuses[name].get(robot_id, "departed") != "departed"
            ]
            expected = "active" if robot_id in kept_steps else "revoked"
            assert [statuses[name][robot_id] for name in owners] == [expected], (robot_id, statuses)
            if robot_id in kept_steps:
                # A client that was killed before it sent anything has started no move.
                assert owners == ["south"] or (
                    kept_steps[robot_id] == STEPS[0] and "client" in victims
                )
                agent.wait_for_site(owners[0])
        time.sleep(REVOCATION_BOUND_S + 1)

    assert "No decision is pending" in cells.run_qlease("decision resend --moves").stdout
    assert not any(agent.has_lease() for agent in agents if agent.robot_id in revoked_steps)
    assert {lease.cell for lease in leases} == {"north", "south"}
    step_times = read_step_times(cells)
    for lease in leases:
        if lease.cell == "north":
            assert lease.expiry <= step_times.get((lease.robot_id, "activate"), lease.expiry), lease
        if lease.robot_id in revoked_steps:
            end_time = acknowledgement_times.get(lease.robot_id, resend_time) + REVOCATION_BOUND_S
            assert lease.expiry <= end_time, lease
