"""Commands, consoles and gateways behind a slow or interrupted link to the replicas."""

import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from .harness import (
    Console,
    Sandbox,
    assert_holds,
    measure_limits,
    update_config,
    wait_for_full_speed,
    wait_until,
)
from .harness.assertions import assert_figure
from .harness.router import RoutedCluster

ROTATION_COUNT = 8
# An import into a site with this many indexes takes those of retired robots.
APPENDED_INDEX_LIMIT = 32_768


@pytest.fixture
def cluster(sandbox: Sandbox) -> RoutedCluster:
    return RoutedCluster(sandbox)


def list_robot_ids(count: int, first_index: int = 0) -> Iterable[str]:
    return (f"amr-{index:05}" for index in range(first_index, first_index + count))


def has_valid_lease(cluster: RoutedCluster) -> bool:
    """Fetches a lease from the gateway and verifies it, without traffic across the router."""
    local = cluster.copy_operator("local")
    commands = "lease fetch amr-00000 --site north --out lease --timeout 1", "lease verify lease"
    Path("lease").unlink(missing_ok=True)
    return all(local.run_qlease(command, check=False).returncode == 0 for command in commands)


def revoke_in_console(console: Console, robot_id: str) -> tuple[int, Any]:
    operation = {"selector": {"ids": [robot_id]}, "change": {"action": "revoke"}}
    status, body = console.call_api("/operations", operation, 25)
    assert status == 200, body
    return console.call_api(f"/operations/{body['id']}/submit", {"reason": "test"}, 25)


def test_backup_completes(cluster: RoutedCluster) -> None:
    for batch_index in range(10):
        cluster.import_robots(list_robot_ids(2000, 2000 * batch_index))
    cluster.limit_link(2000)
    cluster.remote.run_qlease("backup create --out remote.archive", timeout_s=150)


def test_client_learns_missed_epochs(cluster: RoutedCluster) -> None:
    # Ten copies of each change, and the handshakes. Three copies are normal.
    received_size_max = ROTATION_COUNT * 10 * 32_000 + 500_000
    cluster.import_robots(list_robot_ids(1))
    cluster.rotate_keys(ROTATION_COUNT)
    cluster.limit_link(2000)
    for command in "robot revoke amr-00000 --reason test --yes", "backup create --out a.archive":
        start_size = cluster.read_received_size()
        cluster.remote.run_qlease(command, "--timeout=40")
        assert cluster.read_received_size() - start_size <= received_size_max, command


@pytest.mark.parametrize("limited_direction", ["both", "upload"])
def test_large_revocation_completes(cluster: RoutedCluster, limited_direction: str) -> None:
    cluster.import_robots(list_robot_ids(2500))
    Path("ids").write_text("\n".join(list_robot_ids(2500)))
    if limited_direction == "both":
        cluster.limit_link(1000)
    else:
        cluster.limit_device("to-replicas", 200, 24576)
    cluster.remote.run_qlease("robot revoke --ids-from ids --reason test --yes", timeout_s=180)


def test_console_loads_large_fleet(cluster: RoutedCluster) -> None:
    cluster.import_robots(list_robot_ids(4000))
    cluster.limit_link(1000)
    console = Console(cluster.remote)
    wait_until(lambda: console.call_api("/overview")[1].get("sites"), "the sites", 90, 1)


def test_console_keeps_quorum_during_large_read(cluster: RoutedCluster) -> None:
    console = Console(cluster.remote)
    cluster.limit_link(1000)
    cluster.import_robots(list_robot_ids(8000))
    failed_poll_times = set()

    def count_failed_polls() -> int:
        status, overview = console.call_api("/overview")
        if status == 200 and not overview["health"]["has_quorum"]:
            failed_poll_times.add(overview["time_ms"])
        return len(failed_poll_times)

    # A stall of the host can fail a single poll.
    assert_holds(lambda: count_failed_polls() < 3, "the console reports a quorum", 35, 0.5)
    assert all(replica.is_running() for replica in cluster.replicas)


def test_console_learns_epochs_during_large_read(cluster: RoutedCluster) -> None:
    cluster.import_robots(list_robot_ids(3))
    console = Console(cluster.remote)
    wait_until(lambda: console.call_api("/overview")[1].get("sites"), "the first read")
    cluster.limit_link(8000)
    start_size = cluster.read_received_size()
    cluster.import_robots(list_robot_ids(60_000, 3))
    wait_until(lambda: cluster.read_received_size() > start_size + 500_000, "the large read")
    for robot_id in list_robot_ids(3):
        # The rotations are spread over the read.
        time.sleep(3)
        cluster.rotate_keys(1)
        status, body = revoke_in_console(console, robot_id)
        assert status == 200, body


def test_gateway_serves_epochs_before_its_bundle(cluster: RoutedCluster) -> None:
    cluster.import_robots(list_robot_ids(1))
    (gateway,) = cluster.create_gateways(1)
    cluster.rotate_keys(ROTATION_COUNT)
    bundle_file = Path("newest-bundle.toml").resolve()
    cluster.run_qlease("cluster export-bundle --timeout 60 --out", bundle_file)
    update_config(gateway.config_file, trust_bundle_file=str(bundle_file))
    gateway.start_process()
    gateway.wait_for_readiness()
    cluster.limit_link(500)
    wait_until(lambda: has_valid_lease(cluster), "a lease under the first bundle", 100, 0.2)


def test_restarted_gateway_downloads_one_snapshot(cluster: RoutedCluster) -> None:
    rate_kbit_s = 500
    cluster.import_robots(list_robot_ids(4000))
    (gateway,) = cluster.create_gateways(1)
    start_size = cluster.read_received_size()
    gateway.start_process()
    gateway.wait_for_readiness()
    download_s = (cluster.read_received_size() - start_size) * 8 / 1000 / rate_kbit_s
    gateway.stop_process()

    cluster.limit_link(rate_kbit_s)
    start_time, outage_s = time.monotonic(), 0.0
    gateway.start_process()
    while (elapsed_s := time.monotonic() - start_time) < 70:
        if not (gateway.is_ready() and has_valid_lease(cluster)):
            outage_s = elapsed_s
        time.sleep(0.5)
    assert outage_s <= 2 * download_s + 5


@pytest.mark.cores(2)
def test_long_outage_ends_within_twice_the_time_of_its_changes(cluster: RoutedCluster) -> None:
    robot_count, grant_size, rate_kbit_s = 5000, 59, 500
    cluster.import_robots(list_robot_ids(APPENDED_INDEX_LIMIT))
    gateways = cluster.create_gateways(2)
    for gateway in gateways:
        gateway.start_process()
        gateway.wait_for_readiness()
    cluster.limit_link(rate_kbit_s)
    cluster.set_route_to_site(False)
    # The new robots take the indexes of retired ones, so that leases need all of them.
    Path("ids.txt").write_text("\n".join(list_robot_ids(robot_count, 1)))
    cluster.submit_change("robot revoke --ids-from ids.txt")
    cluster.submit_change("robot retire --ids-from ids.txt")
    cluster.import_robots(list_robot_ids(robot_count, APPENDED_INDEX_LIMIT))
    wait_until(lambda: not any(gateway.is_ready() for gateway in gateways), "the end of leases")
    # The outage outlasts the connections.
    time.sleep(5)
    cluster.set_route_to_site(True)
    start_time = time.monotonic()
    wait_until(lambda: all(gateway.is_ready() for gateway in gateways), "both gateways", 60)
    wait_until(lambda: has_valid_lease(cluster), "a lease")
    download_s = len(gateways) * robot_count * grant_size * 8 / 1000 / rate_kbit_s
    assert_figure("outage / download", (time.monotonic() - start_time) / download_s, maximum=2)


def test_feeds_carry_import_after_route_loss(cluster: RoutedCluster) -> None:
    cluster.import_robots(list_robot_ids(100))
    cluster.create_gateways(1)[0].start_process()
    wait_until(lambda: has_valid_lease(cluster), "the first lease", interval_s=0.2)
    cluster.set_route_to_site(False)
    for robot_id in list_robot_ids(4, 1):
        cluster.start_change("robot revoke", robot_id)
        time.sleep(0.5)
    cluster.set_route_to_site(True)
    # Each pause outlasts the leases that the gateway had before it.
    time.sleep(8)
    wait_until(lambda: has_valid_lease(cluster), "a lease after the route's return", 30, 0.2)
    cluster.import_robots(list_robot_ids(4000, 100))
    time.sleep(5)
    wait_until(lambda: has_valid_lease(cluster), "a lease after the import", 45, 1)


@pytest.mark.cores(2)
@pytest.mark.parametrize("queue_ms", [50, 250])
def test_large_import_and_admission_slow_no_robot(cluster: RoutedCluster, queue_ms: int) -> None:
    gateways = cluster.create_gateways(2)
    for gateway in gateways:
        gateway.start_process()
    agents = cluster.start_agents(*(f"observer-{index}" for index in range(4)))
    wait_for_full_speed(agents, 3)
    cluster.limit_latency(2, queue_ms)

    def has_all_grants() -> bool:
        return all(gateway.read_metric("qlease_gateway_grants") == 10_003 for gateway in gateways)

    with ThreadPoolExecutor() as executor:
        measurement = executor.submit(measure_limits, agents, 25)
        cluster.import_robots(list_robot_ids(10_000))
        # This grant is among the last that the gateways download.
        cluster.submit_change("robot revoke amr-09990")
        wait_until(has_all_grants, "all grants", 20)
        cluster.submit_change("robot admit --site north --status active --to-zone aisle")
        assert not measurement.done()
        limited_s, description = measurement.result()
    assert limited_s == 0, description


@pytest.mark.cores(2)
def test_reinstatement_and_import_between_running_robots_slow_none(cluster: RoutedCluster) -> None:
    robot_count = 5000
    cluster.import_robots(list_robot_ids(robot_count))
    gateways = cluster.create_gateways(2)
    for gateway in gateways:
        gateway.start_process()
    agents = cluster.start_agents(*(f"observer-{index}" for index in range(4)))
    Path("ids.txt").write_text("\n".join(list_robot_ids(robot_count)))
    wait_for_full_speed(agents, 3)
    cluster.limit_latency(2, 50)

    def has_all_grants() -> bool:
        counts = {gateway.read_metric("qlease_gateway_grants") for gateway in gateways}
        return counts == {robot_count + len(agents)}

    with ThreadPoolExecutor() as executor:
        measurement = executor.submit(measure_limits, agents, 25)
        for command in "revoke", "reinstate", "revoke", "retire":
            cluster.submit_change(f"robot {command} --ids-from ids.txt")
        cluster.import_robots(list_robot_ids(robot_count, robot_count))
        wait_until(has_all_grants, "all grants", 20)
        limited_s, description = measurement.result()
    assert limited_s == 0, description
