"""A running cluster that splits into cells."""

import collections
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

from .harness import Agent, Cluster, Gateway, Operator, update_config, wait_for_full_speed

SLOWDOWN_MAX_S = 10


@contextmanager
def record_slowdowns(agents: Sequence[Agent]) -> Iterator[dict[str, float]]:
    """Adds up, for each of the mutual neighbours `agents`, the time for which it is slowed."""
    durations: dict[str, float] = collections.defaultdict(float)
    has_ended = Event()

    def watch_agents() -> None:
        previous_time = time.monotonic()
        while not has_ended.wait(0.05):
            now = time.monotonic()
            for agent in agents:
                neighbours = [other.robot_id for other in agents if other is not agent]
                if not agent.has_full_speed(neighbours):
                    durations[agent.robot_id] += now - previous_time
            previous_time = now

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(watch_agents)
        try:
            yield durations
        finally:
            has_ended.set()
        result.result()


def create_cell(central: Cluster) -> tuple[Cluster, Operator]:
    """Starts the empty cell `north`, and returns it with an administrator of both cells."""
    admin_option = f"--admin=admin={central.directory}/admin/operator.pub"
    cell = Cluster(
        central.sandbox, "north", 7600, init_options=[admin_option], adds_administrator=False
    )
    cell.start_replicas()
    operator = central.copy_operator("all-cells")
    addresses = ",".join(cell.list_replica_addresses())
    operator.run_qlease(
        f"cell add north --replica {addresses} --trust-bundle", cell.trust_bundle_file
    )
    return cell, operator


def switch_gateway(gateway: Gateway, cell: Cluster) -> None:
    gateway.stop_process()
    update_config(
        gateway.config_file,
        replica_addresses=cell.list_replica_addresses(),
        trust_bundle_file=str(cell.trust_bundle_file),
    )
    gateway.start_process()
    gateway.wait_for_readiness()


def describe_robots(operator: Operator) -> dict[str, dict[str, object]]:
    robots = operator.read_json("robot list")
    fields = ("status", "site", "labels", "key_hash")
    return {
        robot["id"]: {field: robot[field] for field in fields} | {"zones": set(robot["zones"])}
        for robot in robots
    }


@pytest.mark.cores(3)
def test_site_moves_into_a_new_cell_and_slows_for_under_10_s(two_sites: Cluster) -> None:
    central = two_sites
    *agents, sleeper = central.start_agents(*(f"amr-{index}" for index in range(7)))
    bystanders = central.start_agents("south-1", "south-2", site="south")
    central.import_robots((f"idle-{index}" for index in range(600)), zones="aisle", labels="a=b")
    central.submit_change("robot revoke idle-0")
    central.submit_change("site set-policy north --conservative-speed-m-s 0.2")
    responder = central.add_operator("guard", "--site=north", role="responder")
    sleeper.stop_process()
    cell, operator = create_cell(central)
    operator.submit_change("site move north --to-cell north --prepare")
    expected = describe_robots(operator)
    wait_for_full_speed(agents)
    wait_for_full_speed(bystanders)

    with record_slowdowns(agents) as slowdowns, record_slowdowns(bystanders) as others:
        result = operator.submit_change("site move north --to-cell north", check=False)
        assert result.returncode == 3 and "no published gateway" in result.stderr
        switch_gateway(central.gateways[0], cell)
        move = operator.start_change("site move north --to-cell north")
        for index in range(1, 5):
            operator.submit_change(f"robot revoke idle-{index}")
            expected[f"idle-{index}"]["status"] = "revoked"
        assert move.wait_for_exit() == 0
        time.sleep(2)
        switch_gateway(central.gateways[1], cell)
        time.sleep(5)
    print(f"seconds slowed: {dict(slowdowns)}")
    wait_for_full_speed(agents)
    assert len(slowdowns) == len(agents) and max(slowdowns.values()) < SLOWDOWN_MAX_S
    assert not others

    assert describe_robots(operator) == expected
    sites = {site["name"]: site["cell"] for site in operator.read_json("site list")}
    assert sites == {"north": "north", "south": "default"}
    assert operator.read_json("site move north --to-cell north --yes")["robot_count"] == 0
    for replica in central.replicas:
        replica.kill_process()
    sleeper.start_process()
    wait_for_full_speed([*agents, sleeper])
    key_file = str(responder.config_file.with_name("operator.key"))
    operator.copy_operator("guard", key_file=key_file).submit_change(
        "robot revoke amr-0 --cell north"
    )
    time.sleep(2.5)
    assert agents[0].send_request("get_motion")["speed_limit_m_s"] == 0.2


def test_operator_that_was_removed_after_the_preparation_gets_no_robot(site: Cluster) -> None:
    site.import_robots(["amr-1"])
    site.add_operator("leaver", "--site=north", role="responder")
    _, operator = create_cell(site)
    operator.submit_change("site move north --to-cell north --prepare")
    site.submit_change("operator remove leaver")

    result = operator.submit_change("site move north --to-cell north --skip-check", check=False)
    assert result.returncode != 0 and '"leaver"' in result.stderr
    assert site.get_robot_statuses() == {"amr-1": "active"}
    operator.submit_change("operator remove leaver --cell north")
    operator.submit_change("site move north --to-cell north --skip-check")
    assert site.get_robot_statuses() == {"amr-1": "departed"}


def test_site_keeps_its_retired_zones_in_each_cell(cluster: Cluster) -> None:
    cluster.submit_change("zone create typo lift --site north")
    cluster.submit_change("zone retire typo aisle --site north")
    cluster.import_robots(["amr-1"], zones="lift")
    _, operator = create_cell(cluster)

    def move_site(cell_name: str) -> dict[str, int]:
        operator.submit_change("site move north --skip-check --to-cell", cell_name)
        return {zone["name"]: zone["id"] for zone in operator.read_json("zone list --site north")}

    operator.submit_change("site move north --to-cell north --prepare")
    cluster.submit_change("zone create aisle --site north")
    cluster.submit_change("robot admit amr-1 --to-zone aisle")
    assert move_site("north") == {"dock": 0, "aisle": 1, "lift": 3}
    operator.submit_change("zone retire dock --site north")
    assert move_site("default") == {"aisle": 1, "lift": 3}
    assert describe_robots(operator)["amr-1"]["zones"] == {"aisle", "lift"}


def test_site_keeps_its_former_zone_names_in_each_cell(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"], zones="dock")
    cluster.submit_change("zone rename dock quay --site north")
    _, operator = create_cell(cluster)
    for cell_name, name, new_name in ("north", "quay", "pier"), ("default", "pier", "wharf"):
        operator.submit_change("site move north --skip-check --to-cell", cell_name)
        assert [zone["name"] for zone in operator.read_json("zone list --site north")] == [
            name,
            "aisle",
        ]
        assert describe_robots(operator)["amr-1"]["zones"] == {name}
        result = operator.submit_change("zone create dock --site north", check=False)
        assert "is or was used by the zone with ID 0" in result.stdout + result.stderr
        operator.submit_change(f"zone rename {name} {new_name} --site north")
