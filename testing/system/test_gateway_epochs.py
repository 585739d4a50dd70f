"""Gateways and robots across key rotations and replacements of replicas."""

import time
from functools import partial
from pathlib import Path

from .harness import (
    REPLICA_COUNT,
    Cluster,
    Gateway,
    Sandbox,
    assert_holds,
    drop_packets,
    measure_limits,
    poll_until,
    run_command,
    update_config,
    wait_until,
)
from .harness.fleet import start_fleet

EPOCH = "qlease_gateway_epoch"
STORAGE_FAILED = "qlease_gateway_storage_failed"


def has_stored_epoch(directory: Path, epoch: int) -> bool:
    return any(f"epoch = {epoch}\n" in path.read_text() for path in directory.glob("*newest*.toml"))


def wait_for_metric(gateway: Gateway, name: str, value: int, timeout_s: float = 60) -> None:
    wait_until(lambda: gateway.read_metric(name) == value, f"{name} is {value}", timeout_s)


def restart_without_replicas(cluster: Cluster, gateway: Gateway) -> None:
    for server in gateway, *cluster.replicas:
        server.stop_process()
    gateway.start_process()
    wait_until(lambda: gateway.read_metric(EPOCH) is not None, "the gateway's metrics")


def test_restarted_gateway_remembers_replacement(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    cluster.replicas[3].stop_process()
    cluster.replace_replica(3)
    wait_for_metric(gateway, EPOCH, 1)
    restart_without_replicas(cluster, gateway)
    wait_for_metric(gateway, EPOCH, 1, 5)


def test_read_only_gateway_uses_no_replica_that_it_would_forget(cluster: Cluster) -> None:
    (gateway,) = cluster.create_gateways(1)
    cluster.sandbox.mount_read_only(gateway.directory)
    gateway.start_process()
    gateway.wait_for_readiness()
    cluster.rotate_keys(1)
    wait_for_metric(gateway, EPOCH, 1)
    gateway.wait_for_readiness()
    cluster.replicas[3].stop_process()
    cluster.replace_replica(3)
    gateway.wait_for_log("cannot store the new trust bundle")
    wait_until(lambda: not gateway.is_ready(), "the last certificate of epoch 1 expires")
    assert (gateway.read_metric(EPOCH), gateway.read_metric(STORAGE_FAILED)) == (1, 1)
    run_command("umount --lazy", gateway.directory)
    gateway.wait_for_readiness()
    assert gateway.read_metric(EPOCH) == 2
    restart_without_replicas(cluster, gateway)
    wait_for_metric(gateway, EPOCH, 2, 5)


def test_gateway_leaves_replaced_replica_that_keeps_running(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox)
    ip_by_name = {f"replica-{index}.test": "127.0.0.1" for index in range(REPLICA_COUNT)}
    addresses = [f"{name}:{r.port}" for name, r in zip(ip_by_name, cluster.replicas, strict=True)]
    sandbox.set_host_names(ip_by_name)
    update_config(cluster.config_file, replica_addresses=addresses)
    for replica in cluster.replicas:
        update_config(
            replica.config_file, listen_address=replica.address, replica_addresses=addresses
        )
    cluster.start_cluster()
    (gateway,) = cluster.create_gateways(1)
    update_config(gateway.config_file, replica_addresses=addresses)
    gateway.start_process()
    cluster.submit_change("site set-gateways north", gateway.address)
    agents = start_fleet(cluster, 2)

    successor = cluster.replace_replica(3)
    successor.monitoring_port = 7420
    cluster.run_qlease("cluster export-bundle --out", successor.directory / "trust-bundle.toml")
    update_config(
        successor.config_file,
        listen_address=f"127.0.0.3:{successor.port}",
        monitoring_address="127.0.0.1:7420",
        replica_addresses=addresses,
        trust_bundle_file="trust-bundle.toml",
    )
    successor.start_process()
    sandbox.set_host_names(ip_by_name | {"replica-3.test": "127.0.0.3"})
    successor.wait_for_readiness()
    # The gateway resolves the name again in this time.
    time.sleep(45)
    for replica in cluster.replicas[5:]:
        replica.stop_process()
    limited_s, description = measure_limits(agents, 15)
    assert limited_s <= 3, description


def test_robot_keeps_zone_names_across_replacement(cluster: Cluster) -> None:
    """Downloads of the zone table stall, as when a whole site starts one at once."""
    (gateway,) = cluster.start_gateways(1)
    agents = start_fleet(cluster, 1)
    # A session request (0x0101) whose object, after a body type of 0 at byte 34, is the zone table
    # (0x0301 at byte 55).
    drop_packets(f"udp dport {gateway.port} @th,64,16 0x0101 @th,336,8 0 @th,504,16 0x0301")
    (newcomer,) = cluster.start_agents("newcomer")
    assert_holds(lambda: not newcomer.has_full_speed(), "the zone table's download stalls", 2)
    cluster.replace_replica(0)
    limited_s, description = measure_limits(agents, 15)
    assert limited_s <= 5, description


def test_robots_of_two_past_epochs_return_without_delay(cluster: Cluster) -> None:
    fetch_interval_s = 10
    (gateway,) = cluster.start_gateways(1)
    agents = start_fleet(cluster, 2)
    agents[0].stop_process()
    cluster.rotate_keys(1)
    wait_until(lambda: has_stored_epoch(agents[1].state_directory, 1), "amr-1 has stored epoch 1")
    agents[1].stop_process()
    cluster.rotate_keys(1)
    wait_for_metric(gateway, EPOCH, 2)
    gateway.restart_process()
    gateway.wait_for_readiness()
    start_time = time.monotonic()
    for agent in reversed(agents):
        agent.start_process()
        agent.wait_for_lease()
    assert time.monotonic() - start_time < fetch_interval_s


def test_epochs_survive_full_damaged_and_read_only_state_directories(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    (agent,) = start_fleet(cluster, 1)
    directories = [gateway.directory, agent.state_directory]
    for process, directory in zip((gateway, agent), directories, strict=True):
        process.stop_process()
        for reserve_file in directory.glob("*.reserve"):
            reserve_file.unlink()
        cluster.sandbox.mount_small_disk(directory, 1024)
        process.start_process()
    agent.wait_for_lease()
    poll_until(lambda: all(any(path.glob("*.reserve")) for path in directories), 10)
    for epoch in 1, 2:
        filler_files = list(map(cluster.sandbox.fill_disk, directories))
        cluster.rotate_keys(1)
        for directory in directories:
            wait_until(partial(has_stored_epoch, directory, epoch), f"epoch {epoch} in {directory}")

    (bundle_file,) = gateway.directory.glob("*newest*.toml")
    gateway.stop_process()
    filler_files[0].unlink()
    bundle_file.write_text(bundle_file.read_text().replace("epoch = 2\n", "epoch = 6\n"))
    # The gateway can store no later epoch, so it needs the current one in its configuration.
    cluster.run_qlease("cluster export-bundle --out current.toml")
    update_config(gateway.config_file, trust_bundle_file=str(Path("current.toml").resolve()))
    run_command("mount -o remount,ro", gateway.directory)
    gateway.start_process()
    wait_until(lambda: gateway.is_ready() and agent.has_lease(), "a lease despite the damage")
    wait_for_metric(gateway, STORAGE_FAILED, 1)
    run_command("mount -o remount,rw", gateway.directory)
    wait_until(lambda: has_stored_epoch(gateway.directory, 2), "the repaired bundle")
    wait_for_metric(gateway, STORAGE_FAILED, 0)
