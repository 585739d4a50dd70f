"""A cell's robots and operators while its WAN is cut, or another cell is down.

QLEASE_TEST_CUT_S sets the duration of the cut.
"""

import os
import runpy
import time

import pytest
import qlease

from .harness import (
    REPOSITORY,
    Agent,
    Cell,
    Cells,
    OffsetClock,
    Operator,
    Sandbox,
    wait_until,
)
from .harness.agent import assert_full_speed
from .harness.assertions import assert_figure
from .harness.fleet import start_fleet

CUT_DURATION_S = float(os.environ.get("QLEASE_TEST_CUT_S", "12"))
REVOCATION_BOUND_S = 2.5
LIFT_EXAMPLE = REPOSITORY / "bindings/python/examples/lift_with_challenge.py"


class Warehouse:
    """Robots that are each other's neighbours, a lift, and a suspect that the test revokes."""

    def __init__(self, cell: Cell, robot_count: int) -> None:
        self.robots = start_fleet(cell, robot_count, cell.name)
        self.lift, self.suspect = cell.start_agents(f"{cell.name}-lift", f"{cell.name}-suspect")
        self.door = runpy.run_path(str(LIFT_EXAMPLE))["LiftDoor"](self.lift.socket_path, "dock")

    def request_entry(self, robot: Agent) -> str:
        reply: str = self.door.handle_command(f"enter {robot.robot_id}")
        if not reply.startswith("challenge"):
            return reply
        client, nonce = qlease.Client(robot.socket_path), bytes.fromhex(reply.split()[1])
        try:
            response = client.answer_challenge(self.lift.robot_id, nonce)
        except qlease.QleaseError as error:
            return f"no response: {error}"
        return str(self.door.handle_command(f"response {response.hex()}"))

    def is_admitted(self, robot: Agent) -> bool:
        return self.request_entry(robot) == "permitted"

    def assert_lift_works(self) -> None:
        assert set(map(self.request_entry, self.robots)) == {"permitted"}

    def revoke_suspect(self, operator: Operator, *options: str) -> float:
        """Returns how long the command took, after the lift has refused the suspect."""
        wait_until(lambda: self.is_admitted(self.suspect), "the suspect's entry", 10)
        start_time = time.monotonic()
        operator.submit_change("robot revoke", self.suspect.robot_id, *options)
        duration_s = time.monotonic() - start_time
        time.sleep(REVOCATION_BOUND_S)
        assert not self.is_admitted(self.suspect)
        assert not self.suspect.has_lease()
        assert not self.lift.has_full_speed([self.suspect.robot_id])
        return duration_s


@pytest.mark.cores(3)
def test_wan_cut_with_two_byzantine_replicas_slows_no_robot(sandbox: Sandbox) -> None:
    cells = Cells(sandbox, ["north"])
    north = cells["north"]
    north.make_byzantine([1, 4], "sign_stale_state,equivocate")
    cells.start_cells()
    warehouse = Warehouse(north, 8)
    north.import_robots(["parked"])
    durations_s = []
    with assert_full_speed(warehouse.robots):
        north.cut_wan()
        end_time = time.monotonic() + CUT_DURATION_S
        remote = cells.start_qlease("robot revoke parked --reason test --yes --timeout 2")
        while time.monotonic() < end_time:
            warehouse.assert_lift_works()
            durations_s.append(warehouse.revoke_suspect(north))
            north.submit_change("robot reinstate", warehouse.suspect.robot_id)
        assert remote.wait_for_exit() in (4, 5), remote.read_log()
        north.restore_wan()
        warehouse.revoke_suspect(cells)
    assert "qlease_replica_misbehaviour_total{" in north.replicas[0].read_endpoint("metrics")[1]
    print(f"{len(durations_s)} revocations, median {sorted(durations_s)[len(durations_s) // 2]} s")
    assert_figure("longest local revocation, s", max(durations_s), maximum=1.5)


@pytest.mark.cores(2)
def test_stopped_cell_affects_no_other(cells: Cells) -> None:
    north, south = cells["north"], cells["south"]
    warehouse = Warehouse(north, 3)
    (south_robot,) = south.start_agents("south-0")
    with assert_full_speed(warehouse.robots):
        for server in *south.replicas, *south.gateways:
            server.kill_process()
        warehouse.revoke_suspect(cells, "--cell=north")
        warehouse.assert_lift_works()
        wait_until(lambda: not south_robot.has_lease(), "the end of south's leases", 5)


@pytest.mark.cores(2)
@pytest.mark.parametrize("offset_s", [6, -6])
def test_cell_works_on_its_own_timescale(sandbox: Sandbox, offset_s: int) -> None:
    """The WAN has returned after a week, and the cell slews toward the remote operator's time."""
    cells = Cells(sandbox, ["north"])
    cells["north"].set_clock(OffsetClock(sandbox, offset_s, loss_percent=0.01 * offset_s / 6))
    cells.start_cells()
    # The lift runs in this process, so its library needs agents with this monotonic clock.
    cells["north"].clock_environment = OffsetClock(sandbox, offset_s).environment
    warehouse = Warehouse(cells["north"], 3)
    with assert_full_speed(warehouse.robots):
        for operator in cells, cells["north"]:
            warehouse.assert_lift_works()
            warehouse.revoke_suspect(operator)
            operator.submit_change("robot reinstate", warehouse.suspect.robot_id)
        assert cells.read_json("robot list north-0")[0]["status"] == "active"
        cells.run_qlease("backup create --out north.archive")
