#!/usr/bin/env -S python3 -B
"""Restarts a moved robot without its sites.toml, while its former site is unreachable.

The control leaves the file intact.
"""

from client_fixture import Cluster, drop_packets, poll_until, run_reproduction, wait_until


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.start_agent("amr-1")
    cluster.run_qlease("robot", "move", "amr-1", "--to-site=south", "--to-zone=zone-0", "--yes")
    site_file = agent.directory / "state/sites.toml"
    wait_until(lambda: site_file.exists() and "current_site" in site_file.read_text(), "the move")
    agent.wait_for_lease()
    for address in cluster.gateways["north"]:
        drop_packets(f"udp dport {address.rpartition(':')[2]}")
    agent.kill_process()
    if not cluster.is_control:
        site_file.unlink()
    agent.start_process()
    has_lease = poll_until(agent.has_full_speed, 25, 0.2)
    status = cluster.run_qlease("agent", "status", "--config", agent.config_file)
    return not has_lease, f"status after the restart:\n{status}"


run_reproduction(reproduce_bug)
