"""The bridge's search for retired vehicles, with a registry whose commands fail or block."""

import json
import os
import threading
from collections.abc import Iterator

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
        self.unattributed_ids: set[str] = set()
        self.explained_ids: list[str] = []
        self.list_filters: list[str] = []
        self.permits = threading.Semaphore(0)

    def run_command(self, _program: str, subcommand: str, *arguments: str) -> str:
        if subcommand == "list":
            self.list_filters += [item for item in arguments if not item.startswith("--label")]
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

    def stream_former_sites(
        self, _program: str, _include_revoked: bool
    ) -> Iterator[tuple[str, int, list[str]]]:
        for robot_id in reversed(self.retired_ids.copy()):
            if robot_id in self.unattributed_ids:
                raise RegistryError("timeout")
            yield robot_id, 2, robot_id.split("-")[:1]


@pytest.fixture
def fake_registry(monkeypatch: pytest.MonkeyPatch) -> FakeRegistry:
    fake = FakeRegistry()
    for module in (registry, retired):
        monkeypatch.setattr(module, "run_robot_command", fake.run_command)
    monkeypatch.setattr(retired, "stream_former_sites", fake.stream_former_sites)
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
    # Without their sites, all of the other retirements need a check.
    fake_registry.unattributed_ids = {"east-99", "east-new-99"}
    robots = RetiredRobots("qlease", "north")
    robots.fetch_vehicles()
    wait_until(lambda: len(fake_registry.explained_ids) == WORKER_COUNT)
    for robot_ids in (["north-1"], [f"east-new-{index}" for index in range(100)]):
        fake_registry.retired_ids += robot_ids
        assert robots.fetch_vehicles() == {}
    fake_registry.permits.release()
    wait_until(lambda: len(fake_registry.explained_ids) > WORKER_COUNT)
    assert fake_registry.explained_ids[WORKER_COUNT] == "north-1"


def test_own_robot_is_checked_first_after_a_start(fake_registry: FakeRegistry) -> None:
    fake_registry.retired_ids = [*(f"east-{index}" for index in range(1000)), "north-1"]
    robots = RetiredRobots("qlease", "north")
    robots.fetch_vehicles()
    # A real registry needs 5 s for this many commands.
    fake_registry.permits.release(250)
    wait_until(lambda: robots.fetch_vehicles() or len(fake_registry.explained_ids) > 250)
    if "north-1" not in robots.fetch_vehicles():
        pytest.fail("north-1 is not found after 250 commands")


def test_start_explains_no_retirement_of_another_site(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("QLEASE_CONFIG", workspace.environment["QLEASE_CONFIG"])
    confirmation = ["--reason=test", "--yes"]
    workspace.run_qlease("site", "create", "annex", "--zone=dock", *confirmation)
    robot_ids = [f"annex-{index}" for index in range(200)]
    rows = [
        f"{robot_id},annex,dock,{os.urandom(32).hex()},"
        f"vda5050.manufacturer=acme;vda5050.serial_number={robot_id}\n"
        for robot_id in robot_ids
    ]
    inventory_path = workspace.directory / "robots.csv"
    inventory_path.write_text("id,site,zones,key_hash,labels\n" + "".join(rows))
    workspace.run_qlease("robot", "import", inventory_path, *confirmation)
    workspace.run_qlease("site", "create", "depot", "--zone=dock", *confirmation)
    workspace.run_qlease(
        "robot", "move", "annex-99", "--to-site=depot", "--to-zone=dock", *confirmation
    )
    workspace.run_qlease("robot", "revoke", *robot_ids, *confirmation)
    for site in ("depot", "annex"):
        options = [f"--to-site={site}", "--to-zone=dock", *confirmation]
        workspace.run_qlease("robot", "move", "annex-98", "annex-199", *options)
    workspace.run_qlease("robot", "retire", *robot_ids[:150], *confirmation)
    explained_ids = []

    def explain_robot(program: str, *arguments: str) -> str:
        explained_ids.append(arguments[-1])
        return registry.run_robot_command(program, *arguments)

    monkeypatch.setattr(retired, "run_robot_command", explain_robot)
    robots = RetiredRobots(str(QLEASE), "depot")
    wait_until(lambda: robots.fetch_vehicles() and not robots.apply_changes(Changes()))
    expected_ids = {"annex-98", "annex-99", "annex-199"}
    assert robots.fetch_vehicles() == {item: Vehicle("acme", item) for item in expected_ids}
    assert set(explained_ids) == expected_ids
    workspace.run_qlease("robot", "reinstate", "annex-199", *confirmation)
    assert robots.apply_changes(Changes(bulk_robot_ids={"annex-199"}))
    assert "annex-199" not in robots.fetch_vehicles()


@pytest.mark.parametrize("other_robot_count", [0, 200])
def test_released_robot_is_found_until_its_vehicle_is_enrolled_again(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch, other_robot_count: int
) -> None:
    monkeypatch.setenv("QLEASE_CONFIG", workspace.environment["QLEASE_CONFIG"])
    vehicle = Vehicle("acme", f"released-{other_robot_count}")
    labels = ["vda5050.manufacturer=acme", f"vda5050.serial_number={vehicle.serial_number}"]
    robot_id = workspace.enrol_robot(*labels)
    for action in ("retire", "release"):
        workspace.run_qlease("robot", action, robot_id, "--reason=test", "--yes")
    watch = workspace.start_program(QLEASE, "robot", "watch", f"--site={SITE}")
    wait_until(watch.read_last_line)
    robots = RetiredRobots(str(QLEASE), SITE)
    wait_until(lambda: robots.fetch_vehicles().get(robot_id) == vehicle)
    rows = [
        f"{vehicle.serial_number}-{index},{SITE},zone-0,{os.urandom(32).hex()},{row_labels}\n"
        for index, row_labels in enumerate([";".join(labels), *[""] * other_robot_count])
    ]
    inventory_path = workspace.directory / "robots.csv"
    inventory_path.write_text("id,site,zones,key_hash,labels\n" + "".join(rows))
    workspace.run_qlease("robot", "import", inventory_path, "--reason=test", "--yes")

    def find_report() -> str | None:
        lines = watch.log_path.read_text().split("\n")[:-1]
        return next((line for line in lines if vehicle.serial_number in line), None)

    # Only the real child's report of the enrolment can start the recheck.
    changes = Changes()
    changes.add_report(json.loads(wait_until(find_report)))
    assert robots.apply_changes(changes)
    wait_until(lambda: robot_id not in robots.fetch_vehicles())
    # An unfinished check would use the fake registry of the next test.
    wait_until(lambda: robots._pending_count == 0)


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


def test_bulk_retirement_is_listed_only_if_it_has_a_robot_of_the_site(
    fake_registry: FakeRegistry,
) -> None:
    fake_registry.enrolled_ids = ["north-2"]
    fake_registry.permits.release(2)
    robots = RetiredRobots("qlease", "north")

    def poll_vehicles() -> dict[str, Vehicle | None]:
        vehicles = robots.fetch_vehicles()
        while robots.apply_changes(Changes()):
            vehicles = robots.fetch_vehicles()
        return vehicles

    robots.fetch_vehicles()
    robots.apply_changes(Changes(bulk_robot_ids={"north-3"}, bulk_site_robot_ids={"north-3"}))
    # In another order, a robot that is retired between two lists would be in neither.
    assert fake_registry.list_filters[:2] == ["--site=north", "--status=retired"]
    for robot_id in ("north-2", "north-3"):
        fake_registry.retired_ids.append(robot_id)
        assert robots.apply_changes(Changes(bulk_robot_ids={robot_id}, may_remove_robots=True))
        assert robot_id in poll_vehicles()
    assert not robots.apply_changes(Changes(bulk_robot_ids={"east-1"}, may_remove_robots=True))


@pytest.mark.parametrize(
    ("actions", "former_sites", "has_successor", "is_pause_expected"),
    [
        (["revoke", "move"], ["south", "north"], False, True),
        (["set_labels", "move"], ["south", "north"], False, True),
        (["set_labels"], ["south", "north"], False, True),
        (["set_labels"], ["south", "north"], True, False),
        (["revoke", "move"], ["south", "east"], False, False),
        (["move", "reinstate", "revoke"], ["south", "north"], False, False),
    ],
)
def test_start_reads_former_sites_for_truncated_history(
    monkeypatch: pytest.MonkeyPatch,
    actions: list[str],
    former_sites: list[str],
    has_successor: bool,
    is_pause_expected: bool,
) -> None:
    labels = {"vda5050.manufacturer": "acme", "vda5050.serial_number": "A1"}
    history = [
        {"version": version, "action": action, "details": "site south; zones dock"}
        for version, action in reversed(list(enumerate(actions, start=300)))
    ]
    version = history[0]["version"]
    robot = {"id": "a", "version": version, "status": "revoked", "site": "south", "labels": labels}

    def run_command(_program: str, subcommand: str, *arguments: str) -> str:
        if subcommand == "explain":
            return json.dumps({"robot": robot, "history": history})
        if arguments[0].startswith("--label"):
            successors = [{**robot, "id": "b", "status": "active"}] if has_successor else []
            return json.dumps([robot, *successors])
        return json.dumps([robot] if arguments == ("--status=revoked",) else [])

    def stream_former_sites(*_arguments: object) -> Iterator[tuple[str, int, list[str]]]:
        yield "a", version, former_sites

    for module in (registry, retired):
        monkeypatch.setattr(module, "run_robot_command", run_command)
    monkeypatch.setattr(retired, "stream_former_sites", stream_former_sites)
    robots = RetiredRobots("qlease", "north")
    wait_until(lambda: robots.fetch_vehicles() is not None and not robots.apply_changes(Changes()))
    assert robots.fetch_vehicles() == ({"a": Vehicle("acme", "A1")} if is_pause_expected else {})
