"""Who may read a gateway's reports, when replicas lag or are unreachable."""

import time

from .harness import (
    UPLINK_IP,
    Cluster,
    Operator,
    assert_holds,
    drop_packets,
    remove_packet_filters,
    update_config,
    wait_until,
)
from .harness.contacts import read_exposure
from .harness.replicas import replace_disk, stop_servers

# Replica 0 reaches its peers only at this address.
PEER_IP = "127.0.0.3"


def has_mode_access(operator: Operator) -> bool:
    result = operator.run_qlease("doctor --timeout=3", operator.config_file, check=False)
    line = next(line for line in result.stdout.splitlines() if "gateway 127.0.0.1:7500" in line)
    assert any(text in line for text in ("withheld", "serves site", "no fresh certificate")), line
    return "withheld" not in line


def has_contact_access(operator: Operator) -> bool:
    warnings = " ".join(read_exposure(operator, "amr-1")["warnings"])
    assert ("holds are missing" in warnings) == ("withheld" in warnings), warnings
    return "withheld" not in warnings


def test_lagging_replica_does_not_keep_a_removed_key(cluster: Cluster) -> None:
    lagging = cluster.replicas[0]
    update_config(lagging.config_file, replica_addresses=cluster.list_replica_addresses(PEER_IP))
    lagging.restart_process()
    lagging.wait_for_readiness()
    cluster.start_gateways(1)
    # `doctor` skips the gateways if the replicas refuse its key, so this copy reaches no replica.
    unused_addresses = [f"127.0.0.1:{7700 + index}" for index in range(7)]
    viewer = cluster.add_operator("eva", role="viewer")
    viewer = viewer.copy_operator("isolated", replica_addresses=unused_addresses)
    wait_until(lambda: has_mode_access(viewer), "the gateway accepts the key")
    for protocol in "tcp", "udp":
        drop_packets(f"ip daddr {UPLINK_IP} {protocol} dport 7403-7406")
    drop_packets(f"ip daddr {PEER_IP}")
    drop_packets("ip daddr 127.0.0.1 tcp dport 7400")
    cluster.submit_change("operator remove eva")
    time.sleep(2.5)
    assert not has_mode_access(viewer)
    assert has_mode_access(cluster)


def test_isolated_gateway_gives_modes_but_no_contacts(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    cluster.start_gateways(1)
    wait_until(lambda: has_contact_access(cluster), "the gateway confirms the key")
    drop_packets(f"ip daddr {UPLINK_IP}")
    time.sleep(2.5)
    assert not has_contact_access(cluster)
    assert has_mode_access(cluster)
    remove_packet_filters()
    wait_until(lambda: has_contact_access(cluster), "the gateway confirms the key again")


def test_contacts_need_five_replicas(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    cluster.start_gateways(1)
    drop_packets(f"ip daddr {UPLINK_IP} tcp dport 7400-7401")
    wait_until(lambda: has_contact_access(cluster), "five replicas confirm the key")
    drop_packets(f"ip daddr {UPLINK_IP} tcp dport 7402")
    time.sleep(2.5)
    assert not has_contact_access(cluster)


def test_new_key_and_new_epoch_get_contacts_at_once(cluster: Cluster) -> None:
    def assert_access_during(command: str, *arguments: object) -> None:
        change = cluster.start_change(command, *arguments)
        while change.is_running():
            assert has_contact_access(cluster)
        assert_holds(lambda: has_contact_access(cluster), "the gateway gives contacts", 1)

    cluster.import_robots(["amr-1"])
    cluster.start_gateways(1)
    for index in range(4):
        assert_access_during("cluster rotate-keys")
        assert has_contact_access(cluster.add_operator(f"viewer-{index}", role="viewer"))


def test_replica_without_state_hides_no_modes_in_an_outage(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    wait_until(lambda: has_mode_access(cluster), "the gateway accepts the key")
    stop_servers(cluster.replicas[1:])
    time.sleep(2.5)
    replace_disk(cluster.replicas[0])
    cluster.replicas[0].wait_for_log("holds no state")
    assert_holds(lambda: has_mode_access(cluster), "the gateway gives modes", 10)


def test_isolated_gateway_refuses_a_key_at_its_end(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    unused_addresses = [f"127.0.0.1:{7700 + index}" for index in range(7)]
    viewer = cluster.add_operator("eva", "--until=30s", role="viewer")
    viewer = viewer.copy_operator("isolated", replica_addresses=unused_addresses)
    wait_until(lambda: has_mode_access(viewer), "the gateway accepts the key")
    drop_packets(f"ip daddr {UPLINK_IP}")
    wait_until(lambda: not has_mode_access(viewer), "the gateway refuses the key", 60)
    assert has_mode_access(cluster)


def test_idle_gateway_learns_a_removal_before_its_uplink_fails(cluster: Cluster) -> None:
    def count_key_changes() -> int:
        return cluster.gateways[0].read_log().count("keys changed request=GetOperatorKeys")

    def remove_operator(name: str) -> None:
        previous_count = count_key_changes()
        cluster.submit_change("operator remove", name)
        wait_until(lambda: count_key_changes() > previous_count, "the gateway drops the key", 8)

    unused_addresses = [f"127.0.0.1:{7700 + index}" for index in range(7)]
    cluster.start_gateways(1)
    cluster.add_operator("ida", role="viewer")
    viewer = cluster.add_operator("eva", role="viewer")
    viewer = viewer.copy_operator("isolated", replica_addresses=unused_addresses)
    wait_until(lambda: has_mode_access(viewer), "the gateway accepts the key")
    # A reader would cause a poll, so this reads the log.
    # Polls at 20 s find only one in time.
    remove_operator("ida")
    remove_operator("eva")
    drop_packets(f"ip daddr {UPLINK_IP}")
    time.sleep(2.5)
    assert not has_mode_access(viewer)
    assert has_mode_access(cluster)
