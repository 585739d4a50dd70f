"""The bridge's search for retired vehicles, with a registry whose commands fail or block."""

import json
import threading

import pytest
from harness import QLEASE, SITE, Workspace, wait_until
from qlease_vda5050 import registry, retired
from qlease_vda5050.registry import RegistryError, Vehicle
from qlease_vda5050.retired import WORKER_COUNT, RetiredRobots
from qlease_vda5050.watch import Changes


class FakeRegistry:
    """Robots whose ID starts with `north` belong to that site. Each `explain` needs a permit."""

    def __init__(self) -> None:
        self.enrolled_ids: list[str] = []
        self.retired_ids: list[str] = []
        self.failing_ids: set[str] = set()
        self.explained_ids: list[str] = []
        self.permits = threading.Semaphore(0)

    def run_command(self, _program: str, subcommand: str, *arguments: str) -> str:
        if subcommand == "list":
            lists = {("--status=retired",): self.retired_ids, ("--site=north",): self.enrolled_ids}
            fields = {"version": 2, "status": "active", "labels": {}}
            return json.dumps([{"id": item, **fields} for item in lists.get(arguments, [])])
        robot_id = arguments[-1]
        self.explained_ids.append(robot_id)
        self.permits.acquire()
        if robot_id in self.failing_ids:
            raise RegistryError("timeout")
        labels = {"vda5050.manufacturer": "acme", "vda5050.serial_number": robot_id}
        return json.dumps(
            {"former_site": robot_id.split("-")[0], "former_labels": labels, "history": []}
        )


@pytest.fixture
def fake_registry(monkeypatch: pytest.MonkeyPatch) -> FakeRegistry:
    fake = FakeRegistry()
    for module in (registry, retired):
        monkeypatch.setattr(module, "run_robot_command", fake.run_command)
    return fake


def test_failing_command_hides_no_other_retirement_and_is_retried(
    fake_registry: FakeRegistry,
) -> None:
    fake_registry.retired_ids, fake_registry.failing_ids = ["north-1", "north-2"], {"north-1"}
    fake_registry.permits.release(1_000_000)
    robots = RetiredRobots("qlease", "north")
    assert wait_until(robots.fetch_vehicles) == {"north-2": Vehicle("acme", "north-2")}
    fake_registry.failing_ids.clear()
    wait_until(lambda: "north-1" in robots.fetch_vehicles())


def test_own_robot_is_checked_before_a_later_bulk_retirement(fake_registry: FakeRegistry) -> None:
    fake_registry.enrolled_ids = ["north-1"]
    fake_registry.retired_ids = [f"east-{index}" for index in range(100)]
    robots = RetiredRobots("qlease", "north")
    robots.fetch_vehicles()
    wait_until(lambda: len(fake_registry.explained_ids) == WORKER_COUNT)
    for robot_ids in (["north-1"], [f"east-new-{index}" for index in range(100)]):
        fake_registry.retired_ids += robot_ids
        assert robots.fetch_vehicles() == {}
    fake_registry.permits.release()
    wait_until(lambda: len(fake_registry.explained_ids) > WORKER_COUNT)
    assert fake_registry.explained_ids[WORKER_COUNT] == "north-1"


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="known bug vda5050-start-delays-pause"
)
def test_own_robot_is_checked_first_after_a_start(fake_registry: FakeRegistry) -> None:
    fake_registry.retired_ids = [*(f"east-{index}" for index in range(1000)), "north-1"]
    robots = RetiredRobots("qlease", "north")
    robots.fetch_vehicles()
    # A real registry needs 5 s for this many commands.
    fake_registry.permits.release(250)
    wait_until(lambda: robots.fetch_vehicles() or len(fake_registry.explained_ids) > 250)
    if "north-1" not in robots.fetch_vehicles():
        pytest.fail("north-1 is not found after 250 commands")


def test_released_robot_is_found_until_its_vehicle_is_enrolled_again(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("QLEASE_CONFIG", workspace.environment["QLEASE_CONFIG"])
    labels = ["vda5050.manufacturer=acme", "vda5050.serial_number=released"]
    robot_id = workspace.enrol_robot(*labels)
    for action in ("retire", "release"):
        workspace.run_qlease("robot", action, robot_id, "--reason=test", "--yes")
    robots = RetiredRobots(str(QLEASE), SITE)
    wait_until(lambda: robots.fetch_vehicles().get(robot_id) == Vehicle("acme", "released"))
    workspace.enrol_robot(*labels)
    assert robots.apply_changes(Changes(has_gap=True))
    wait_until(lambda: robot_id not in robots.fetch_vehicles())


def create_enrolment(serial_number: str) -> Changes:
    labels = {"vda5050.manufacturer": "acme", "vda5050.serial_number": serial_number}
    return Changes({"new": {"site": "north", "status": "active", "labels": labels}})


def test_only_a_change_of_its_vehicle_rechecks_a_retirement(fake_registry: FakeRegistry) -> None:
    fake_registry.retired_ids = ["north-1"]
    fake_registry.permits.release()
    robots = RetiredRobots("qlease", "north")
    wait_until(lambda: robots.fetch_vehicles() and not robots.apply_changes(Changes()))
    assert not robots.apply_changes(create_enrolment("other"))
    assert robots.apply_changes(create_enrolment("north-1"))
