#!/usr/bin/env python3
"""Changes the `port` of a site's only running gateway while a dead host is also published.

The control does not publish the dead host.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, NETWORK, Fleet, run_qlease, run_reproduction, wait_until


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    if not IS_CONTROL:
        addresses = [f"{NETWORK}.1:7500", f"{NETWORK}.2:7500"]
        fleet.run_client("site", "set-gateways", "north", *addresses, "--skip-check")
    deployment = Path("deployment.toml").read_text()
    deployment = deployment.replace(f'"{NETWORK}.1" }}', f'"{NETWORK}.1", port = 7600 }}')
    Path("deployment.toml").write_text(deployment)
    run_qlease("config", "generate", "deployment.toml", "--out-dir", "fleet")
    if fleet.run_playbook("deploy.yml") == 0:
        return True, (
            f"deploy.yml exits with 0, and {fleet.count_ready_gateways()} gateways are ready at "
            "the addresses that the robots know"
        )
    failure = fleet.describe_first_failure()
    assert "qlease site set-gateways" in failure, failure
    wait_until(lambda: fleet.count_ready_gateways() == 1, "the gateway at its old port")
    return False, "deploy.yml refuses the change, and the gateway keeps its port"


run_reproduction(reproduce_bug)
