"""The proxy of vehicles without an agent, together with other features and with faults."""

import json
import re
import signal
from pathlib import Path

import pytest

from .harness import Cluster, OffsetClock, assert_holds, wait_until
from .harness.cluster import REPOSITORY
from .harness.http import send_http_request
from .harness.proxied import (
    MASSROBOTICS_SETTINGS,
    MassRoboticsVehicle,
    MockVehicle,
    ProxiedSite,
    read_boot_time,
    set_map,
)
from .harness.vda5050 import Vehicle, import_vehicles, start_broker, start_proxy
from .test_cell_split import create_cell, switch_gateway

POSE_LIFETIME_S = 1.5
UUID = "0d6c1f3e-52b7-4a8e-8c11-6e2f9a7b3d05"
MONITORING_ADDRESS = "127.0.0.1:7901"


def assert_distrust(warehouse: ProxiedSite, vehicle: MockVehicle, duration_s: float = 1) -> None:
    """Asserts that `vehicle` is untrusted once each pose from before this call has expired."""
    deadline_s = read_boot_time() + POSE_LIFETIME_S
    wait_until(lambda: read_boot_time() > deadline_s, "the earlier poses expire")
    assert_holds(lambda: not warehouse.is_trusted(vehicle), "the vehicle is untrusted", duration_s)


def test_ended_admission_limits_a_vehicle_in_that_zone(site: Cluster) -> None:
    set_map(site)
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    vehicle.start_x = 8
    warehouse.wait_for_reason("17", "zone_not_admitted")
    site.submit_change("robot admit acme.17 --to-zone aisle")
    warehouse.wait_for_reason("17", None)
    site.submit_change("robot admit acme.17 --to-zone aisle --until 3s")
    warehouse.wait_for_reason("17", "zone_not_admitted")
    assert vehicle.paused_at_s is None


def test_operators_see_a_vehicle_outside_every_zone(site: Cluster) -> None:
    set_map(site)
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 50)
    warehouse.start_proxy()
    warehouse.approve_robots([vehicle.robot_id])
    warehouse.wait_for_reason("17", "outside_zones")
    wait_until(
        lambda: "zone_not_admitted" in site.run_qlease("robot explain acme.17 -o json").stdout,
        "the vehicle reports its limit, as an agent does",
    )


def test_clock_step_hides_no_delay_that_begins_with_it(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    # On arrival, each timestamp still equals the proxy's time.
    vehicle.clock_offset_s, vehicle.delay_s = 2, 2
    assert_distrust(warehouse, vehicle, 4)
    warehouse.wait_for_reason("17", "delayed")


def test_massrobotics_clock_is_trusted_only_if_declared(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, [UUID]), MassRoboticsVehicle(site.sandbox, UUID, "", 0)
    vehicle.clock_offset_s, vehicle.delay_s = 2, 2
    Path("types.toml").write_text("[acme]\n" + MASSROBOTICS_SETTINGS.partition("\n")[2])
    proxy = warehouse.start_proxy("--massrobotics-prefix=massrobotics", "--vehicle-file=types.toml")
    warehouse.approve_robots([vehicle.robot_id])
    warehouse.wait_for_reason(UUID, "clock_undeclared")
    proxy.wait_for_log("set clock_error_ms in --vehicle-file")
    assert_distrust(warehouse, vehicle, 2)

    proxy.stop_process()
    vehicle.clock_offset_s, vehicle.delay_s = 0, 0
    Path("types.toml").write_text("[acme]\n" + MASSROBOTICS_SETTINGS)
    proxy.start_process()
    wait_until(lambda: warehouse.is_trusted(vehicle), "the declared clock is trusted")
    vehicle.position_fields = {"errorCodes": ["Robot Lost"]}
    vehicle.validate_messages()
    warehouse.wait_for_reason(UUID, "not_localised")
    assert_distrust(warehouse, vehicle)


def test_declared_doubt_about_a_position_ends_the_trust(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    warehouse.start_proxy()
    vehicle.position_fields = {"localizationScore": 0.9, "deviationRange": 0.05}
    warehouse.admit_vehicles(vehicle)
    for fields in {"deviationRange": 2}, {"localizationScore": 0}:
        vehicle.position_fields = fields
        vehicle.validate_messages()
        assert_distrust(warehouse, vehicle)


def test_retained_connection_of_another_version_is_ignored(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    message = json.dumps({"connectionState": "OFFLINE"})
    vehicle.client.publish("vda5050/v3/acme/17/connection", message, 1, retain=True)
    warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    vehicle.publish_connection("OFFLINE")
    warehouse.wait_for_reason("17", "disconnected")


def test_flood_of_empty_messages_is_reported(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    for _ in range(5000):
        vehicle.client.publish(f"{vehicle.topic_prefix}/state", b"")
    proxy.wait_for_log("acme/17 exceeds its message rate")


@pytest.mark.parametrize("knows_cell", [True, False])
def test_proxy_follows_its_site_into_another_cell(site: Cluster, knows_cell: bool) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    cell, operator = create_cell(site)
    addresses = ",".join(cell.list_replica_addresses())
    add_command = f"cell add north --replica {addresses} --trust-bundle {cell.trust_bundle_file}"
    if knows_cell:
        warehouse.viewer.run_qlease(add_command)
    proxy = warehouse.start_proxy(f"--monitoring-address={MONITORING_ADDRESS}")
    warehouse.admit_vehicles(vehicle)
    operator.submit_change("site move north --to-cell north --prepare")
    switch_gateway(site.gateways[0], cell)
    operator.submit_change("site move north --to-cell north")
    switch_gateway(site.gateways[1], cell)
    if not knows_cell:
        proxy.wait_for_log("until --config has its new cell")
        wait_for_readiness(503, "cannot read revocations")
        warehouse.viewer.run_qlease(add_command)
    wait_for_readiness(200, "ready")
    assert_holds(lambda: vehicle.paused_at_s is None, "the move pauses nothing", POSE_LIFETIME_S)
    wait_until(lambda: warehouse.is_trusted(vehicle), "the vehicle is trusted in the cell")
    operator.submit_change("robot revoke acme.17")
    proxy.wait_for_log("acme/17 reports paused=true")


def test_reconnected_vehicle_is_paused_before_its_next_state(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    vehicle.client.unsubscribe(f"{vehicle.topic_prefix}/instantActions")
    site.submit_change("robot revoke acme.17")
    # The last transmission is after 15 s.
    assert_holds(lambda: vehicle.paused_at_s is None, "the vehicle is out of reach", 17)
    vehicle.handle_connect()
    proxy.wait_for_log("acme/17 reports paused=true")


def test_revoked_vehicle_is_paused_without_a_scan(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    proxy.stop_process()
    site.submit_change("robot revoke acme.17")
    # Without --state-dir, a proxy does not scan the broker.
    proxy.command.remove("--state-dir=proxy")
    proxy.command.remove("--token-file=token")
    proxy.start_process()
    proxy.wait_for_log("acme/17 reports paused=true")


def test_only_a_quorum_of_clocks_ends_a_grant(cluster: Cluster) -> None:
    start_broker(cluster.sandbox)
    import_vehicles(cluster, {"amr-1": "rented", "amr-2": "extended"})
    rented, extended = (Vehicle(cluster.sandbox, name) for name in ["rented", "extended"])
    cluster.submit_change("robot set-end amr-1 amr-2 --until 1h")
    fast_clock = OffsetClock(cluster.sandbox, 86_400).environment
    for replica in cluster.replicas[:2]:
        replica.environment |= fast_clock
        replica.restart_process()
    proxy = start_proxy(cluster, f"--monitoring-address={MONITORING_ADDRESS}", **fast_clock)
    wait_for_readiness(200, "ready")
    assert_holds(lambda: not rented.is_paused and not extended.is_paused, "no early pause", 2)

    # The proxy learns of both ends, and then sleeps through one's extension.
    end_s = read_boot_time() + 10
    cluster.submit_change("robot set-end amr-1 amr-2 --until 10s")
    assert_holds(lambda: not extended.is_paused, "no early pause", 1)
    proxy.pause_process()
    cluster.submit_change("robot set-end amr-2 --until 1h")
    wait_until(lambda: read_boot_time() > end_s + 1, "the first end passes")
    proxy.resume_process()
    rented.wait_for_confirmation(proxy)
    assert_holds(lambda: not extended.is_paused, "the extended grant is not paused", 2)


def wait_for_readiness(status: int, text: str) -> None:
    def has_answer() -> bool:
        actual_status, body = send_http_request(f"http://{MONITORING_ADDRESS}/readyz")
        return actual_status == status and text in body

    wait_until(has_answer, f"/readyz answers {status} with {text!r}")


def read_metrics() -> str:
    return send_http_request(f"http://{MONITORING_ADDRESS}/metrics")[1]


def wait_for_samples(*samples: str) -> None:
    expected = {f"qlease_proxy_{sample}" for sample in samples}
    wait_until(lambda: expected <= set(read_metrics().splitlines()), f"the samples {samples}")


def test_metrics_and_readiness_show_each_fault(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["17", "18"])
    first, second = (
        MockVehicle(site.sandbox, name, "3.0.0", x) for name, x in [("17", 0), ("18", 2)]
    )
    warehouse.start_proxy(f"--monitoring-address={MONITORING_ADDRESS}")
    warehouse.admit_vehicles(first, second)
    wait_for_readiness(200, "ready")
    wait_for_samples("active 1", "ready 1", 'vehicles{reason="none"} 2')
    rules_file = REPOSITORY / "deploy/prometheus/proxy-alerts.yml"
    pattern = r"qlease_proxy_\w+"
    assert set(re.findall(pattern, rules_file.read_text())) < set(
        re.findall(pattern, read_metrics())
    )

    first.client.publish(f"{first.topic_prefix}/visualization", "{")
    first.is_localised = False
    wait_for_samples('messages_total{outcome="malformed"} 1', 'vehicles{reason="not_localised"} 1')
    second.client.unsubscribe(f"{second.topic_prefix}/instantActions")
    site.submit_change("robot revoke acme.17 acme.18")
    wait_for_samples('pauses{state="confirmed"} 1', 'pauses{state="failed"} 1')

    warehouse.write_broker_config(allows_anonymous=True)
    warehouse.broker.popen.send_signal(signal.SIGHUP)
    wait_for_readiness(503, "anonymous clients")
    for replica in site.replicas[:3]:
        replica.kill_process()
    wait_for_readiness(503, "cannot read revocations")
    warehouse.broker.kill_process()
    wait_for_readiness(503, "no session at the broker")
    wait_for_samples("active 0", "ready 0")
    warehouse.write_broker_config(allows_anonymous=False)
    warehouse.broker.start_process()
    site.start_replicas()
    wait_for_readiness(200, "ready")
