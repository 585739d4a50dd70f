"""Agents behind firewalls and NAT, and their key exchanges."""

import json
import re
import time

from .harness import Agent, Cluster, UdpProxy, drop_packets, run_command, wait_until
from .harness.fleet import measure_revocation
from .harness.network import count_dropped_packets
from .harness.sites import read_site_file

AGENT_IP, AGENT_PORT = "127.0.0.9", 7700


def test_moved_robot_finds_its_site_from_listen_port(two_sites: Cluster) -> None:
    drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    (agent,) = two_sites.start_agents("amr-1", options=[f"--listen={AGENT_IP}:{AGENT_PORT}"])
    two_sites.submit_change("robot move amr-1 --to-site south --to-zone dock")
    wait_until(lambda: "south" in json.dumps(agent.get_status()), "the move", 40, 0.2)


def revoke_with_notices(cluster: Cluster, agent: Agent) -> bool:
    """Returns whether removal notices ended the lease before its deadline, and else reinstates."""
    wait_until(lambda: agent.has_full_speed(["amr-2"]), "the contact with amr-2")
    is_withdrawn = measure_revocation(cluster, agent) > 0.01
    if not is_withdrawn:
        cluster.submit_change("robot reinstate amr-1")
    return is_withdrawn


def test_reinstated_robot_leaves_stale_port(site: Cluster) -> None:
    agent, _ = site.start_agents("amr-1", "amr-2")
    wait_until(lambda: revoke_with_notices(site, agent), "the removal notices", 120)
    sockets = run_command("ss --udp --all --numeric --processes").stdout
    ports = re.findall(rf":(\d+) .*pid={agent.popen.pid},", sockets)
    # The rule has the effect of a stale NAT entry, which lasts for a lease before the change.
    drop_packets(f"udp sport {{ {', '.join(ports)} }}")
    time.sleep(3)
    site.submit_change("robot reinstate amr-1")
    wait_until(agent.has_full_speed, "full speed", 35)


def test_absent_robots_delay_no_key_exchange(site: Cluster) -> None:
    UdpProxy(site.sandbox, *(gateway.port for gateway in site.gateways)).round_trip_s = 0.03
    first, second = site.start_agents("amr-1", "amr-2")
    parked_ids = [f"parked-{index}" for index in range(64)]
    site.import_robots(parked_ids)
    for _ in range(100):
        first.check_surroundings([], parked_ids)
        second.check_surroundings([], parked_ids)
        time.sleep(0.1)

    def has_mutual_trust() -> bool:
        responses = (
            first.check_surroundings(["amr-2"], parked_ids),
            second.check_surroundings(["amr-1"], parked_ids),
        )
        return all(response["speed_limit_m_s"] is None for response in responses)

    wait_until(has_mutual_trust, "mutual trust", 5, 0.1)


def test_key_exchange_survives_crash_and_lost_ciphertext(site: Cluster) -> None:
    (observer,) = site.start_agents("amr-1")
    (peer,) = site.start_agents("amr-2", options=[f"--listen=127.0.0.1:{AGENT_PORT}"])
    # Learning the gateways stores the pair keys too. Afterwards they are stored every 30 s.
    wait_until(lambda: read_site_file(peer), "the gateway directory")
    time.sleep(1)
    wait_until(lambda: observer.has_full_speed(["amr-2"]), "the first key exchange")
    peer.kill_process()
    time.sleep(8)
    # A session datagram (0x01 0x01) of this size holds a ciphertext of 768 bytes.
    ciphertext = f"udp sport {AGENT_PORT} udp length > 780 @th,64,16 0x0101"
    drop_packets(f"{ciphertext} numgen inc mod 1000000 0")
    peer.start_process()
    peer.wait_for_lease()
    wait_until(lambda: observer.has_full_speed(["amr-2"]), "the second key exchange", 40, 0.1)
    assert count_dropped_packets() == 1
