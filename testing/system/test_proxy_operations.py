"""The proxy of vehicles without an agent, during changes, recoveries and network faults."""

from .harness import Cluster, assert_holds, run_command, update_config, wait_until
from .harness.assertions import expect_known_bug
from .harness.proxied import MockVehicle, ProxiedSite, set_map
from .test_cell_split import create_cell, switch_gateway
from .test_proxy_faults import MONITORING_ADDRESS, wait_for_readiness
from .test_recovery import recover_cluster


def resume_vehicle(vehicle: MockVehicle) -> None:
    vehicle.paused_at_s = None
    vehicle.queue_message("state", vehicle.create_state())


def wait_for_pause(vehicle: MockVehicle) -> None:
    wait_until(lambda: vehicle.paused_at_s, f"{vehicle.robot_id} is paused")


def start_vehicles(site: Cluster, *names: str) -> tuple[ProxiedSite, list[MockVehicle]]:
    warehouse = ProxiedSite(site, names)
    return warehouse, [
        MockVehicle(site.sandbox, name, "2.1.0", 2 * index) for index, name in enumerate(names)
    ]


def test_proxy_follows_a_recovery_from_a_backup(site: Cluster) -> None:
    warehouse, (active, retired) = start_vehicles(site, "active", "retired")
    proxy = warehouse.start_proxy(f"--monitoring-address={MONITORING_ADDRESS}")
    warehouse.admit_vehicles(active, retired)
    site.rotate_keys(1)
    site.submit_change("robot retire acme.retired")
    wait_for_pause(retired)
    new = recover_cluster(site)
    wait_for_readiness(503, "cannot read revocations")
    update_config(warehouse.viewer.config_file, trust_bundle_file=str(new.trust_bundle_file))
    for gateway in site.gateways:
        switch_gateway(gateway, new)
    for _ in range(2):
        wait_for_readiness(200, "ready")
        warehouse.wait_for_reason("active", None)
        resume_vehicle(retired)
        wait_for_pause(retired)
        proxy.restart_process()
    assert active.paused_at_s is None
    new.submit_change("robot revoke acme.active")
    wait_for_pause(active)


def test_renamed_zone_stays_admitted(site: Cluster) -> None:
    set_map(site)
    warehouse, (vehicle,) = start_vehicles(site, "17")
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    site.submit_change("zone rename dock quay --site north")
    proxy.restart_process()
    vehicle.start_x = 8
    warehouse.wait_for_reason("17", "zone_not_admitted")
    vehicle.start_x = 0
    warehouse.wait_for_reason("17", None)
    wait_until(lambda: warehouse.is_trusted(vehicle), "the vehicle is trusted")
    site.submit_change("robot remove-zones acme.17 --from-zone quay")
    warehouse.wait_for_reason("17", "zone_not_admitted")


def test_key_of_one_site_follows_vehicles_that_leave(site: Cluster) -> None:
    site.create_site("south")
    warehouse, (active, revoked) = start_vehicles(site, "active", "revoked")
    proxy = warehouse.start_proxy(f"--monitoring-address={MONITORING_ADDRESS}")
    warehouse.admit_vehicles(active, revoked)
    site.submit_change("robot revoke acme.revoked")
    site.submit_change("robot move acme.active acme.revoked --to-site south --to-zone dock")
    for _ in range(2):
        wait_for_readiness(200, "ready")
        warehouse.wait_for_reason("active", "not_enrolled")
        resume_vehicle(revoked)
        wait_for_pause(revoked)
        proxy.restart_process()
    assert active.paused_at_s is None
    site.submit_change("robot reinstate acme.revoked")
    warehouse.wait_for_reason("revoked", "not_enrolled")
    site.submit_change("robot move acme.active --to-site north --to-zone dock")
    wait_until(lambda: warehouse.is_trusted(active), "the returned vehicle is trusted")
    site.submit_change("operator set-limits proxy --until 3s")
    wait_for_readiness(503, "cannot read revocations")
    site.submit_change("operator set-limits proxy --until never")
    wait_for_readiness(200, "ready")


def test_extended_grant_is_paused_at_each_end(site: Cluster) -> None:
    warehouse, (vehicle,) = start_vehicles(site, "17")
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(vehicle)
    for _ in range(2):
        site.submit_change("robot set-end acme.17 --until 3s")
        wait_for_pause(vehicle)
        proxy.restart_process()
        resume_vehicle(vehicle)
        wait_for_pause(vehicle)
        site.submit_change("robot set-end acme.17 --until 1h")
        warehouse.wait_for_reason("17", None)
        resume_vehicle(vehicle)
        assert_holds(lambda: vehicle.paused_at_s is None, "the extension ends the pause", 1.5)


def test_proxy_without_gateways_yields_to_its_standby(site: Cluster) -> None:
    warehouse, (vehicle,) = start_vehicles(site, "17")
    # The firewall tells the proxies apart by their group ID.
    first = warehouse.start_proxy(f"--monitoring-address={MONITORING_ADDRESS}")
    first.stop_process()
    first.command[:0] = ["setpriv", "--regid=4242", "--clear-groups"]
    first.start_process()
    warehouse.admit_vehicles(vehicle)
    second = warehouse.start_proxy()
    second.wait_for_log("this proxy is the standby")
    run_command(
        "nft",
        "add table inet cut; add chain inet cut output { type filter hook output priority 0; };"
        "add rule inet cut output meta skgid 4242 meta l4proto udp drop",
    )
    wait_for_readiness(503, "no gateway answers")
    second.wait_for_log("this proxy is active")
    wait_until(lambda: warehouse.is_trusted(vehicle), "the standby vouches")
    run_command("nft delete table inet cut")
    wait_for_readiness(200, "ready")
    first.wait_for_log("this proxy is the standby")
    assert vehicle.paused_at_s is None


def test_retired_vehicle_stays_paused_after_a_site_move(site: Cluster) -> None:
    warehouse, (active, retired) = start_vehicles(site, "active", "retired")
    cell, operator = create_cell(site)
    addresses = ",".join(cell.list_replica_addresses())
    warehouse.viewer.run_qlease(
        f"cell add north --replica {addresses} --trust-bundle {cell.trust_bundle_file}"
    )
    proxy = warehouse.start_proxy()
    warehouse.admit_vehicles(active, retired)
    site.submit_change("robot retire acme.retired")
    wait_for_pause(retired)
    operator.submit_change("site move north --to-cell north --prepare")
    switch_gateway(site.gateways[0], cell)
    operator.submit_change("site move north --to-cell north")
    switch_gateway(site.gateways[1], cell)
    proxy.wait_for_log("has moved to another cell")
    wait_until(lambda: warehouse.is_trusted(active), "the vehicle is trusted in the cell")
    warehouse.wait_for_reason("active", None)
    resume_vehicle(retired)
    with expect_known_bug("site-move-ends-retired-pauses"):
        wait_until(lambda: retired.paused_at_s, "the retired vehicle is paused", 5)


def test_commands_name_the_proxy_instead_of_an_agent(site: Cluster) -> None:
    result = site.submit_change("robot join-token create --site north --proxied --out token")
    assert "qlease-vda5050" in result.stdout and "qlease-agent" not in result.stdout
    site.import_robots(["silent"])
    site.submit_change("robot set-proxied silent")
    assert "qlease-vda5050 is ready" in site.run_qlease("robot explain silent").stdout
