"""Which vehicles the VDA 5050 proxy pauses, with faulty peers and on a thin uplink."""

import json
import re
import socket
from collections.abc import Callable
from pathlib import Path

import pytest

from .harness import (
    UPLINK_IP,
    Cluster,
    Process,
    assert_holds,
    limit_uplink,
    run_command,
    wait_until,
)
from .harness.vda5050 import EncodeState, Vehicle, import_vehicles, start_broker, start_proxy

MOVE_OPTIONS = "--to-site south --to-zone dock"
NO_SESSION_ERROR = "ERROR qlease_vda5050::broker: the broker accepts no session"


@pytest.fixture
def warehouse(cluster: Cluster) -> Cluster:
    """`cluster` with the site south, and one broker for both sites."""
    cluster.create_site("south")
    start_broker(cluster.sandbox)
    return cluster


def pause_vehicle(cluster: Cluster, proxy: Process) -> Vehicle:
    import_vehicles(cluster, {"amr-1": "A17"})
    vehicle = Vehicle(cluster.sandbox, "A17")
    cluster.submit_change("robot revoke amr-1")
    vehicle.wait_for_confirmation(proxy)
    return vehicle


def test_proxy_pauses_the_robots_that_left_its_site_untrusted(warehouse: Cluster) -> None:
    proxy = start_proxy(warehouse)
    expected = {"retired", "blocked", "moved", "foreign", "Case"}
    names = [*expected, "replaced", "replaced-moved", "reinstated", "enrolled", "active-moved"]
    import_vehicles(warehouse, {name: name for name in names} | {"case": "case"})
    import_vehicles(warehouse, {"foreign-twin": "foreign", "other": "other"}, "south")
    retired_ids = "retired blocked foreign Case replaced replaced-moved enrolled other"
    warehouse.submit_change(f"robot revoke {retired_ids} moved reinstated")
    warehouse.submit_change(f"robot retire {retired_ids}")
    warehouse.submit_change(f"robot move moved reinstated active-moved {MOVE_OPTIONS}")
    warehouse.submit_change("robot reinstate reinstated")
    warehouse.submit_change("robot release blocked enrolled")
    warehouse.submit_change("robot revoke blocked --block-unknown")
    import_vehicles(warehouse, {"enrolled": "new"}, "south")
    import_vehicles(warehouse, {"successor-1": "replaced", "successor-2": "replaced-moved"})
    warehouse.submit_change(f"robot move successor-2 {MOVE_OPTIONS}")
    warehouse.submit_change("robot revoke active-moved")
    export = warehouse.run_qlease("robot export retired").stdout
    Path("export.csv").write_text(export.replace("retired", "imported", 1))
    warehouse.submit_change("robot import export.csv")
    vehicles = [Vehicle(warehouse.sandbox, name) for name in [*names, "case", "other", "new"]]

    def list_paused_vehicles() -> set[str]:
        return {vehicle.serial_number for vehicle in vehicles if vehicle.is_paused}

    # The first proxy has followed each change, and the second reads only their result.
    for is_first in True, False:
        proxy.wait_for_log("robot imported is retired")
        proxy.wait_for_log("the active robot successor-2 has its labels")
        for vehicle in vehicles if is_first else []:
            vehicle.is_paused = False
        wait_until(lambda: list_paused_vehicles() >= expected, "the pauses")
        assert_holds(lambda: list_paused_vehicles() == expected, "no other pause", 2)
        proxy.kill_process()
        for vehicle in vehicles:
            vehicle.is_paused = False
        proxy = start_proxy(warehouse)


@pytest.mark.parametrize("command", ["retire amr-1", f"move amr-1 {MOVE_OPTIONS}"])
def test_pause_outlasts_the_departure_of_a_revoked_robot(warehouse: Cluster, command: str) -> None:
    proxy = start_proxy(warehouse)
    vehicle = pause_vehicle(warehouse, proxy)
    warehouse.submit_change(f"robot {command}")
    proxy.wait_for_log("amr-1 is retired, or moved while revoked")
    # A gap in the list would have started a new action.
    assert_holds(lambda: len(vehicle.action_ids) == 1, "the pause has one action", 1)
    vehicle.is_paused = False
    vehicle.wait_for_pause()
    import_vehicles(warehouse, {"amr-2": "A17"})
    proxy.wait_for_log("the active robot amr-2 has its labels")
    vehicle.is_paused = False
    assert_holds(lambda: not vehicle.is_paused, "the successor is not paused", 2)


@pytest.mark.parametrize(
    "encode_state",
    [
        pytest.param(lambda s: json.dumps(s, ensure_ascii=False).encode("latin-1"), id="latin-1"),
        pytest.param(lambda s: json.dumps(s).encode() + b"\0", id="nul"),
    ],
)
def test_state_with_a_faulty_encoding_confirms_and_ends_a_pause(
    warehouse: Cluster, encode_state: EncodeState
) -> None:
    proxy = start_proxy(warehouse)
    vehicle = pause_vehicle(warehouse, proxy)
    vehicle.encode_state = encode_state
    vehicle.is_paused = False
    proxy.wait_for_log("paused=false")
    vehicle.wait_for_confirmation(proxy)
    assert "is not paused" not in proxy.read_log()


@pytest.mark.parametrize(
    "encode_state",
    [
        pytest.param(lambda s: json.dumps(s).encode()[:-3], id="truncated"),
        pytest.param(lambda s: json.dumps({"state": s}).encode(), id="wrapped"),
    ],
)
def test_undecodable_state_ends_the_confirmation_and_is_named(
    warehouse: Cluster, encode_state: EncodeState
) -> None:
    proxy = start_proxy(warehouse)
    vehicle = pause_vehicle(warehouse, proxy)
    vehicle.encode_state = encode_state
    vehicle.is_paused = False
    vehicle.wait_for_pause()
    proxy.wait_for_log("its states cannot be decoded")
    assert "offline" not in proxy.read_log()


def test_broker_that_requires_a_client_certificate(cluster: Cluster) -> None:
    run_command(
        "openssl req -x509 -newkey ed25519 -nodes -days 2 -subj /CN=broker"
        " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem"
    )
    tls_settings = ["cafile tls.pem", "certfile tls.pem", "keyfile tls.key"]
    listeners = ["listener 1883 127.0.0.1", "listener 8883 127.0.0.1"]
    start_broker(cluster.sandbox, *listeners, *tls_settings, "require_certificate true")
    refused_proxy = start_proxy(cluster, "--ca-file=tls.pem")
    options = ["--ca-file=tls.pem", "--certificate-file=tls.pem", "--key-file=tls.key"]
    pause_vehicle(cluster, start_proxy(cluster, *options))
    refused_proxy.wait_for_log(NO_SESSION_ERROR)
    assert "certificate" in refused_proxy.read_log().lower()


@pytest.mark.parametrize("has_tls", [False, True])
def test_silent_broker_is_an_error(cluster: Cluster, has_tls: bool) -> None:
    run_command("openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout a.key -out a.pem")
    with socket.create_server(("127.0.0.1", 1883)):
        proxy = start_proxy(cluster, "--broker-port=1883", *["--ca-file=a.pem"] * has_tls)
        proxy.wait_for_log(NO_SESSION_ERROR)


def test_pause_is_repeated_after_a_silent_reboot_of_the_broker(cluster: Cluster) -> None:
    broker, proxy = start_broker(cluster.sandbox), start_proxy(cluster)
    vehicle = pause_vehicle(cluster, proxy)
    # The proxy gets neither the end of its connection nor a reset.
    (port,) = re.findall(r"from 127.0.0.1:(\d+) as .*k5\b", broker.read_log())
    run_command(
        "nft",
        "add table ip reboot; add chain ip reboot input { type filter hook input priority 0; };"
        f"add rule ip reboot input tcp dport {port} drop",
    )
    vehicle.is_stopped.set()
    broker.kill_process()
    start_broker(cluster.sandbox)
    Vehicle(cluster.sandbox, "A17").wait_for_pause(20)


def start_remote_proxy(cluster: Cluster) -> tuple[Process, Callable[[], int]]:
    """Returns a proxy behind the uplink, and a function that counts the bytes that it received."""
    run_command(
        "nft",
        "add table ip bytes; add chain ip bytes input { type filter hook input priority 0; };"
        f"add rule ip bytes input ip saddr {UPLINK_IP} counter",
    )
    addresses = cluster.list_replica_addresses(UPLINK_IP)
    proxy = start_proxy(cluster.copy_operator("remote", replica_addresses=addresses))
    return proxy, lambda: int(re.findall(r"bytes (\d+)", run_command("nft list ruleset").stdout)[0])


def test_idle_proxy_uses_little_of_the_uplink(warehouse: Cluster) -> None:
    import_vehicles(warehouse, {f"v-{index}": str(index) for index in range(500)})
    for action in "revoke", "retire":
        warehouse.submit_change(f"robot {action}", *(f"v-{index}" for index in range(6)))
    proxy, count_bytes = start_remote_proxy(warehouse)
    proxy.wait_for_log("v-5 is retired")
    # 100 kbit/s is a fifth of what docs/deployment.md gives a whole site.
    byte_count_max = count_bytes() + 100_000 // 8 * 10
    assert_holds(lambda: count_bytes() <= byte_count_max, "at most 100 kbit/s", 10, 1)


def test_bulk_changes_of_another_site_delay_no_pause(warehouse: Cluster) -> None:
    north_ids = [f"north-{index}" for index in range(500)]
    import_vehicles(warehouse, {robot_id: robot_id for robot_id in [*north_ids, "y-1", "z-1"]})
    warehouse.submit_change("robot revoke", *north_ids)
    warehouse.submit_change("robot retire z-1")
    proxy, count_bytes = start_remote_proxy(warehouse)
    proxy.wait_for_log("z-1 is retired")
    proxy.wait_for_log("north-99 is revoked")
    limit_uplink(500)
    initial_count = count_bytes()
    import_vehicles(warehouse, {f"v-{index}": str(index) for index in range(2000)}, "south")
    for command in "label --set firmware=2", "revoke", "retire":
        warehouse.submit_change(f"robot {command} --site south")
    warehouse.submit_change("robot retire y-1")
    proxy.wait_for_log("y-1 is retired")
    # This is 2.4 s of the uplink. One log entry of south is larger, as is north's list.
    assert count_bytes() - initial_count < 150_000
