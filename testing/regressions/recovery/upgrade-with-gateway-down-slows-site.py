#!/usr/bin/env python3
"""Usage: upgrade-with-gateway-down-slows-site.py PATH_TO_QLEASE [--control].

In the control, both gateway hosts are up.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, NETWORK, Fleet, run_reproduction

GATEWAY_HOST, FAILED_GATEWAY_HOST, ROBOT_HOST = 5, 6, 7


def reproduce_bug():
    fleet = Fleet(replica_count=4, gateway_hosts=(GATEWAY_HOST, FAILED_GATEWAY_HOST), host_count=7)

    def list_invocation_ids():
        services = [(GATEWAY_HOST, "gateway"), (ROBOT_HOST, "agent")]
        return [
            fleet.run_on_host(host, f"systemctl show qlease-{name} --property InvocationID").stdout
            for host, name in services
        ]

    fleet.run_client(
        "robot", "join-token", "create", "--site=north", "--zone=dock", "--out=north.token"
    )
    fleet.install_package(ROBOT_HOST)
    fleet.copy_to_host(ROBOT_HOST, "north.token", "/run/north.token")
    fleet.run_on_host(
        ROBOT_HOST,
        "qlease agent join amr-1 --token-file /run/north.token; systemctl start qlease-agent",
    )
    Path("robots.ini").write_text(f"[robots]\n{NETWORK}.{ROBOT_HOST}\n")
    # A gateway without this file counts as one with another radio protocol.
    for host in fleet.gateway_hosts:
        fleet.run_on_host(host, "rm /etc/ansible/facts.d/qlease_gateway.fact")
    if not IS_CONTROL:
        fleet.disconnect_host(FAILED_GATEWAY_HOST)
    old_ids = list_invocation_ids()
    exit_code = fleet.run_playbook(
        "deploy.yml", "-i", "robots.ini", "-e", "qlease_agent_package_file=qlease.deb"
    )
    assert "PLAY RECAP" in fleet.playbook_log.read_text(), fleet.playbook_log.read_text()
    is_gateway_upgraded, is_agent_upgraded = (
        old != new for old, new in zip(old_ids, list_invocation_ids(), strict=False)
    )
    return is_agent_upgraded != is_gateway_upgraded, (
        f"deploy.yml exits with {exit_code}; {fleet.count_ready_gateways()} of 2 gateways run; "
        "the agent was upgraded: "
        f"{is_agent_upgraded}; a running gateway was upgraded to its radio protocol: "
        f"{is_gateway_upgraded}"
    )


run_reproduction(reproduce_bug)
