#!/usr/bin/env python3
"""deploy.yml fails because a firewall blocks a gateway's new port, and the change is reverted.

The control has no firewall, so the change succeeds before it is reverted.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, NETWORK, Fleet, run_qlease, run_reproduction

FIREWALL_RULES = """table inet firewall {
  chain input { type filter hook input priority 0; th dport 7600-7601 reject; }
}
"""


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    deployment = Path("deployment.toml").read_text()
    Path("deployment.toml").write_text(
        deployment.replace(f'"{NETWORK}.1" }}', f'"{NETWORK}.1", port = 7600 }}')
    )
    run_qlease("config", "generate", "deployment.toml", "--out-dir", "fleet")
    addresses = [f"{NETWORK}.1:{port}" for port in (7500, 7600)]
    fleet.read_json("site", "set-gateways", "north", *addresses, "--skip-check")
    if IS_CONTROL:
        assert fleet.run_playbook("deploy.yml") == 0
    else:
        fleet.run_on_host(1, "nft -f -", input=FIREWALL_RULES)
        fleet.run_playbook("deploy.yml", "-e", "qlease_retry_count=1")
        assert "Wait until the service is ready" in fleet.describe_first_failure()

    fleet.generate_files()
    exit_code = fleet.run_playbook("deploy.yml")
    has_new_port = ":7600" in fleet.run_on_host(1, "cat /etc/qlease/gateway.toml").stdout
    return has_new_port, (
        f"deploy.yml exits with {exit_code} for the reverted file; the gateway keeps port 7600: "
        f"{has_new_port}; {fleet.count_ready_gateways()} of 1 gateways are ready at the file's port"
    )


run_reproduction(reproduce_bug)
