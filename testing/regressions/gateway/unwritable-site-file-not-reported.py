#!/usr/bin/env python3
"""Publishes a gateway while only the agent's sites.toml cannot be replaced. In the control it can."""

from pathlib import Path

from gateway_harness import poll_until, run_reproduction, wait_until


def reproduce_bug(cluster, is_control):
    cluster.start_site(gateway_count=1)
    (agent,) = cluster.start_agents(1)
    site_file = Path(agent.robot_id, "state/sites.toml")

    def get_error():
        return agent.send_request("get_status").get("storage_error")

    def has_new_gateway():
        return site_file.is_file() and ":7501" in site_file.read_text()

    wait_until(site_file.exists, "the agent stores the first directory", 120)
    if not is_control:
        site_file.unlink()
        site_file.mkdir()
    cluster.start_gateway(1)
    cluster.publish_gateways(0, 1)
    wait_until(lambda: ":7501" in str(agent.send_request("get_status")), "the agent learns it", 120)
    if not poll_until(lambda: get_error() or has_new_gateway(), 20):
        return True, "the new gateway is not stored, and the status has no storage_error"
    if not is_control:
        site_file.rmdir()
    is_stored = poll_until(lambda: has_new_gateway() and not get_error(), 20)
    return not is_stored, f"with a writable file, storage_error is {get_error()}"


run_reproduction(reproduce_bug)
