#!/usr/bin/env python3
"""Usage: runbook-gateway-key-blocks-playbook.py PATH_TO_QLEASE [--control].

The control replaces no key.
"""

from recovery_harness import (
    IS_CONTROL,
    NETWORK,
    Fleet,
    poll_until,
    run_qlease,
    run_reproduction,
    wait_until,
)


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    if not IS_CONTROL:
        (key,) = fleet.read_json("gateway-key", "list")["keys"]
        fleet.run_client(
            "gateway-key", "withdraw", key["fingerprint"], "--reason=gateway stolen", "--yes"
        )
        run_qlease("keygen", "gateway", "--site=north", f"--name={NETWORK}.1", "--out-dir=new-key")
        fleet.run_client("gateway-key", "add", "new-key/gateway.pub", "--yes")
        fleet.copy_to_host(1, "new-key/gateway.key", "/etc/qlease/gateway-keys/1/gateway.key")
        fleet.run_on_host(1, "systemctl restart qlease-gateway")
        wait_until(fleet.count_ready_gateways, "the gateway with its new key")
    fleet.gateway_hosts.append(2)
    fleet.generate_files()
    exit_code = fleet.run_playbook("deploy.yml")
    is_ready = poll_until(lambda: fleet.count_ready_gateways() == 2, 5)
    return exit_code != 0 or not is_ready, (
        f"deploy.yml, run to add a gateway, exits with {exit_code}; "
        f"{fleet.count_ready_gateways()} of 2 gateways are ready. {fleet.describe_first_failure()}"
    )


run_reproduction(reproduce_bug)
