"""An agent trusts the vehicles for which a proxy vouches, and only those."""

import json
import re
import signal
import ssl
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest
import qlease
from websockets.exceptions import ConnectionClosed

from .harness import Cluster, Console, assert_holds, run_command, wait_until
from .harness.proxied import (
    MASSROBOTICS_SETTINGS,
    MassRoboticsVehicle,
    MockVehicle,
    ProxiedSite,
    WebSocketVehicle,
    read_boot_time,
    set_map,
)
from .harness.vda5050 import PASSWORD, import_vehicles, start_virtual_robot

UUID = "0d6c1f3e-52b7-4a8e-8c11-6e2f9a7b3d05"
# P3, and the lifetime of a pose.
REVOCATION_BOUND_S, POSE_LIFETIME_S = 2.5, 1.5


def test_moving_vehicles_of_each_protocol_join_and_are_trusted(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["v20", "v21", "v30", UUID])
    vehicles = [
        MockVehicle(site.sandbox, name, version, x)
        for name, version, x in [("v20", "2.0.0", 0), ("v21", "2.1.0", 2), ("v30", "3.0.0", -2)]
    ]
    for vehicle, offset_s in zip(vehicles, [0, -86_400 * 365 * 20, 3600.5], strict=True):
        vehicle.clock_offset_s = offset_s
    vehicles.append(MassRoboticsVehicle(site.sandbox, UUID, "", 3.5))
    for vehicle in vehicles:
        vehicle.speed_m_s, vehicle.start_time_s = 1.5, vehicles[0].start_time_s
        vehicle.validate_messages()
    Path("types.toml").write_text(f'["acme/0d"]\n{MASSROBOTICS_SETTINGS}')
    warehouse.start_proxy("--massrobotics-prefix=massrobotics", "--vehicle-file=types.toml")
    warehouse.wait_for_reason("v21", "not_enrolled")
    assert [match["reason"] for match in warehouse.match_vehicles(*vehicles)] == ["unmatched"] * 4
    warehouse.admit_vehicles(*vehicles)

    warehouse.wait_for_reason("v30", None)
    advisory = warehouse.get_advisory("v30")
    start, end = (datetime.fromisoformat(advisory[key]) for key in ("timestamp", "valid_until"))
    assert (advisory["robot_id"], advisory["speed_limit_m_s"]) == ("acme.v30", None)
    assert 0 < (end - start).total_seconds() <= 2


def test_verdicts_lists_and_the_floor_plan_mark_a_proxied_vehicle(site: Cluster) -> None:
    warehouse, (peer,) = ProxiedSite(site, ["17"]), site.start_agents("peer")
    vehicle, agent = MockVehicle(site.sandbox, "17", "2.1.0", 0), warehouse.agent
    warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    wait_until(lambda: warehouse.match_vehicles(vehicle)[0].get("proxied"), "a marked match")
    client = qlease.Client(agent.socket_path)

    def is_match_marked() -> bool:
        pose = qlease.Pose("floor-1", 0, -1.5, yaw=0, vx=0, vy=0, sigma_m=0.03)
        time_us, detections = int(read_boot_time() * 1e6), [qlease.Detection(0, 1.5, 0.04)]
        return client.check_detections(pose, detections, time_us, "dock").matches[0].is_proxied

    wait_until(is_match_marked, "the library marks the match")
    for robot_id, expected in (vehicle.robot_id, True), (peer.robot_id, False):
        client.begin_contact(robot_id)
        verdict = wait_until(lambda: client.check_peer(robot_id, 0), "trust by ID")  # noqa: B023
        response = agent.send_request("check_peer", robot_id=robot_id, zone=0)
        assert (verdict.is_proxied, response.get("proxied", False)) == (expected, expected)
    rows = site.run_qlease("robot list").stdout.splitlines()
    assert [row.split()[0] for row in rows if "proxied" in row] == ["acme.17"]
    console = Console(site)

    def list_marked_ids() -> list[str]:
        groups = console.call_api("/sites/north/positions")[1]["groups"]
        return [robot_id for group in groups if group["is_proxied"] for robot_id in group["ids"]]

    assert wait_until(list_marked_ids, "the floor plan marks a vehicle") == ["acme.17"]


def test_massrobotics_vehicle_needs_its_own_password_at_the_websocket_port(site: Cluster) -> None:
    run_command(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy"
        " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem"
    )
    Path("both.pem").write_text(Path("tls.key").read_text() + Path("tls.pem").read_text())
    Path("types.toml").write_text(f"[acme]\n{MASSROBOTICS_SETTINGS}")
    warehouse, context = (
        ProxiedSite(site, [UUID, "other"]),
        ssl.create_default_context(cafile="tls.pem"),
    )
    proxy = warehouse.start_proxy(
        *("--massrobotics-prefix=massrobotics", "--massrobotics-listen=127.0.0.1:3000"),
        *("--massrobotics-certificate-file=both.pem", "--vehicle-file=types.toml"),
    )
    proxy.wait_for_log("this proxy is active")
    vehicle = WebSocketVehicle(site.sandbox, UUID, "", 0)
    vehicle.connect_socket(f"wss://acme-other:{PASSWORD}@127.0.0.1:3000/acme", context)
    assert_holds(lambda: not warehouse.list_waiting_ids(), "another vehicle's password fails", 4)
    with suppress(ConnectionClosed):
        vehicle.connect_socket(f"wss://acme-{UUID}:wrong@127.0.0.1:3000/acme", context)
    proxy.wait_for_log("has ended: the broker refuses the credentials")
    vehicle.connect_socket(f"wss://acme-{UUID}:{PASSWORD}@127.0.0.1:3000/acme", context)
    warehouse.admit_vehicles(vehicle)
    site.submit_change("robot revoke", vehicle.robot_id)
    wait_until(lambda: not warehouse.is_trusted(vehicle), "the trust ends")
    proxy.wait_for_log("is not paused: MassRobotics has no commands")


@pytest.mark.parametrize("version", ["2.0.0", "2.1.0", "3.0.0"])
def test_virtual_robot_joins_and_is_paused_when_revoked(site: Cluster, version: str) -> None:
    warehouse = ProxiedSite(site, ["17"])
    credentials = {"MQTT_USERNAME": "acme-17", "MQTT_PASSWORD": PASSWORD}
    start_virtual_robot(site.sandbox, "17", version, **credentials)
    Path("types.toml").write_text('[acme]\nmap_ids.local = "floor-1"\ncentre_offset_m = [1, 0]\n')
    proxy = warehouse.start_proxy("--vehicle-file=types.toml")
    warehouse.approve_robots(["acme.17"])

    def is_trusted() -> bool:
        (match,) = warehouse.check_positions(0, 0, [1], read_boot_time())["matches"]
        return (match["robot_id"], match["reason"]) == ("acme.17", None)

    wait_until(is_trusted, "the agent trusts the virtual robot")
    site.submit_change("robot revoke acme.17")
    deadline_s = read_boot_time() + REVOCATION_BOUND_S
    wait_until(lambda: read_boot_time() > deadline_s or not is_trusted(), "the bound passes")
    assert_holds(lambda: not is_trusted(), "the revoked vehicle is untrusted", 1)
    proxy.wait_for_log("acme/17 reports paused=true")
    warehouse.wait_for_reason("17", "revoked")
    assert warehouse.get_advisory("17")["speed_limit_m_s"] == 0.3
    site.submit_change("robot reinstate acme.17")
    wait_until(is_trusted, "the agent trusts the reinstated vehicle")


def test_only_a_current_position_is_vouched_for(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["17"])
    vehicle, proxy = MockVehicle(site.sandbox, "17", "2.1.0", 0), warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)

    def assert_distrust(reason: str) -> None:
        warehouse.wait_for_reason("17", reason)
        deadline_s = read_boot_time() + POSE_LIFETIME_S
        wait_until(
            lambda: read_boot_time() > deadline_s or not warehouse.is_trusted(vehicle), "expiry"
        )
        assert_holds(lambda: not warehouse.is_trusted(vehicle), f"distrust while {reason}", 1)

    def wait_for_trust() -> None:
        warehouse.wait_for_reason("17", None)
        wait_until(lambda: warehouse.is_trusted(vehicle), "the trust returns")

    vehicle.is_localised = False
    assert_distrust("not_localised")
    wait_until(lambda: not warehouse.agent.has_full_speed(["acme.17"]), "its ID is untrusted too")
    vehicle.is_localised = True
    wait_for_trust()
    vehicle.publish_connection("CONNECTIONBROKEN")
    assert_distrust("disconnected")
    vehicle.publish_connection("ONLINE")
    wait_for_trust()

    vehicle.is_retaining = True
    time.sleep(0.5)
    vehicle.is_reporting = False
    assert_distrust("silent")
    # The new subscription gets the retained position.
    warehouse.fleet_manager.messages.clear()
    proxy.restart_process()
    assert_distrust("silent")
    # On arrival, each timestamp equals the proxy's time.
    vehicle.clock_offset_s, vehicle.delay_s, vehicle.is_reporting = 0.8, 0.8, True
    assert_distrust("delayed")
    vehicle.delay_s = 0
    wait_for_trust()
    assert vehicle.paused_at_s is None


def test_anonymous_broker_gets_no_trust_but_still_pauses(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["17", "18"])
    vehicle, proxy = MockVehicle(site.sandbox, "17", "3.0.0", 0), warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    warehouse.write_broker_config(allows_anonymous=True)
    warehouse.broker.popen.send_signal(signal.SIGHUP)
    proxy.wait_for_log("the broker accepts anonymous clients")
    wait_until(lambda: not warehouse.is_trusted(vehicle), "the trust ends")
    MockVehicle(site.sandbox, "18", "3.0.0", 2)
    proxy.restart_process()
    assert_holds(lambda: not warehouse.is_trusted(vehicle), "the vehicle is untrusted", 5)
    assert warehouse.list_waiting_ids() == []
    site.submit_change("robot revoke acme.17")
    proxy.wait_for_log("acme/17 reports paused=true")

    site.submit_change("robot reinstate acme.17")
    proxy.command.append("--allow-anonymous-broker")
    proxy.restart_process()
    wait_until(lambda: warehouse.is_trusted(vehicle), "the option restores the trust")


def test_standby_takes_over_and_the_resumed_proxy_yields(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["17"])
    vehicle, first = MockVehicle(site.sandbox, "17", "2.1.0", 0), warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    second = warehouse.start_proxy()
    second.wait_for_log("this proxy is the standby")

    def wait_for_takeover() -> None:
        # Each pose of the failed proxy has expired by then.
        deadline_s = read_boot_time() + POSE_LIFETIME_S
        wait_until(lambda: warehouse.is_trusted(vehicle) and read_boot_time() > deadline_s, "trust")

    first.pause_process()
    wait_for_takeover()
    assert "this proxy is active" in second.read_log()
    first.resume_process()
    first.wait_for_log("this proxy is the standby")
    second.kill_process()
    wait_for_takeover()
    assert_holds(
        lambda: all(
            gateway.read_metric("qlease_gateway_cloned_keys") == 0 for gateway in site.gateways
        ),
        "no gateway reports a cloned key",
        8,
    )


def test_faulty_vehicle_and_broker_restart_affect_no_other_vehicle(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["good", "bad"])
    good, bad = (
        MockVehicle(site.sandbox, name, "2.1.0", x) for name, x in [("good", 0), ("bad", 2)]
    )
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(good, bad)
    # The access rules discard this.
    bad.client.publish(f"{good.topic_prefix}/connection", '{"connectionState":"OFFLINE"}')
    topic, nested = f"{bad.topic_prefix}/visualization", b"[" * 100_000
    for payload in b'{"timestamp":', b"\xff\xfe\xff", nested, b" " * (3 << 19), b" " * (9 << 20):
        bad.client.publish(topic, payload)
    proxy.wait_for_log(f"ignoring a message on {topic}")
    for _ in range(5000):
        bad.client.publish(topic, json.dumps(bad.create_visualization()))
    proxy.wait_for_log("acme/bad exceeds its message rate")
    warehouse.wait_for_reason("bad", "flood")
    wait_until(lambda: not warehouse.is_trusted(bad), "the flooding vehicle is untrusted")
    wait_until(lambda: warehouse.is_trusted(good), "the other vehicle is trusted")
    assert "acme/good: it is disconnected" not in proxy.read_log()
    assert "connection to the broker has ended" not in proxy.read_log()

    warehouse.broker.restart_process()
    proxy.wait_for_log("the connection to the broker has ended")
    warehouse.wait_for_reason("bad", None)
    wait_until(lambda: warehouse.is_trusted(good, bad), "both vehicles are trusted again")
    assert (good.paused_at_s, bad.paused_at_s) == (None, None)


def test_missing_zone_and_lost_quorum_limit_a_vehicle_but_pause_none(site: Cluster) -> None:
    set_map(site)
    site.submit_change("site set-policy north --conservative-speed-m-s 0.4")
    warehouse = ProxiedSite(site, ["17"])
    vehicle, proxy = MockVehicle(site.sandbox, "17", "3.0.0", 0), warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    warehouse.wait_for_reason("17", None)
    vehicle.start_x = 8
    warehouse.wait_for_reason("17", "zone_not_admitted")
    assert warehouse.get_advisory("17")["speed_limit_m_s"] == 0.4
    proxy.wait_for_log("acme/17 is in a zone that robot acme.17 lacks")
    wait_until(
        lambda: "zone_not_admitted" in site.run_qlease("robot explain acme.17 -o json").stdout,
        "operators see the missing zone",
    )
    site.submit_change("site set-policy north --conservative-speed-m-s 5")
    wait_until(lambda: warehouse.get_advisory("17")["speed_limit_m_s"] == 0.5, "the bound applies")
    site.submit_change("robot admit acme.17 --to-zone aisle")
    warehouse.wait_for_reason("17", None)

    for replica in site.replicas[:3]:
        replica.kill_process()
    warehouse.wait_for_reason("17", "no_quorum")
    assert_holds(lambda: vehicle.paused_at_s is None, "the vehicle is not paused", 3)
    for replica in site.replicas[:3]:
        replica.start_process()
    warehouse.wait_for_reason("17", None)


def test_vehicle_with_a_robot_of_its_own_gets_no_second_identity(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["agent", "revoked", "retired"])
    import_vehicles(site, {"amr-1": "agent", "amr-2": "revoked", "amr-3": "retired"})
    site.submit_change("robot revoke amr-2")
    site.submit_change("robot retire amr-3")
    retired, *_ = (
        MockVehicle(site.sandbox, name, "2.1.0", 0) for name in ["retired", "agent", "revoked"]
    )
    proxy = warehouse.start_proxy()
    proxy.wait_for_log("acme/agent is robot amr-1, which is not marked as proxied")
    for name in "revoked", "retired":
        proxy.wait_for_log(f"acme/{name} reports paused=true")
    # An operator can admit a retired robot's vehicle again, which ends its pause.
    warehouse.admit_vehicles(retired)
    assert warehouse.list_waiting_ids() == []
    retired.paused_at_s = None
    retired.queue_message("state", retired.create_state())
    assert_holds(lambda: retired.paused_at_s is None, "the successor is not paused", 2)


def test_ended_grant_limits_and_pauses_a_vehicle(site: Cluster) -> None:
    warehouse, vehicle = ProxiedSite(site, ["17"]), MockVehicle(site.sandbox, "17", "2.1.0", 0)
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    end_s = read_boot_time() + 6
    site.submit_change("robot set-end acme.17 --until 6s")
    warehouse.wait_for_reason("17", "grant_ended")
    wait_until(lambda: not warehouse.is_trusted(vehicle), "the trust ends")
    proxy.wait_for_log("acme/17 reports paused=true")
    assert vehicle.paused_at_s and vehicle.paused_at_s > end_s
    assert_holds(lambda: not warehouse.is_trusted(vehicle), "the distrust lasts", 2)
    assert warehouse.get_advisory("17")["reason"] == "grant_ended"
    site.submit_change("robot set-end acme.17 --until never")
    warehouse.wait_for_reason("17", None)
    wait_until(lambda: warehouse.is_trusted(vehicle), "the vehicle is trusted again")
    vehicle.paused_at_s = None
    vehicle.queue_message("state", vehicle.create_state())
    assert_holds(lambda: vehicle.paused_at_s is None, "the extension ends the pause", 2)


def test_labelled_robot_is_taken_over_and_outlasts_a_key_rotation(site: Cluster) -> None:
    warehouse = ProxiedSite(site, ["17"])
    import_vehicles(site, {"amr-1": "17"})
    vehicle, proxy = MockVehicle(site.sandbox, "17", "2.1.0", 0), warehouse.start_proxy()
    vehicle.robot_id = "amr-1"
    site.submit_change("robot set-proxied amr-1")
    match = wait_until(lambda: re.search("`qlease (.*)`", proxy.read_log()), "the logged command")
    site.submit_change(match[1])
    wait_until(lambda: warehouse.is_trusted(vehicle), "the agent trusts the vehicle")

    epoch_file = Path("proxy/newest-epoch.toml")
    first_epoch = epoch_file.read_text()
    site.rotate_keys(1)
    wait_until(lambda: epoch_file.read_text() != first_epoch, "the proxy stores the new epoch")
    proxy.stop_process()
    wait_until(lambda: not warehouse.is_trusted(vehicle), "the trust ends")
    proxy.start_process()
    wait_until(lambda: warehouse.is_trusted(vehicle), "the trust returns")
