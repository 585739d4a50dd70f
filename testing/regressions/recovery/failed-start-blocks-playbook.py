#!/usr/bin/env python3
"""deploy.yml starts a replica while there is no quorum, and runs again once one more host is back.

The deployment file never changes. The control starts that replica with systemctl.
"""

from recovery_harness import IS_CONTROL, NETWORK, Fleet, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    fleet.run_on_host(1, "systemctl stop qlease-gateway")
    for host in 2, 3, 4:
        fleet.run_on_host(host, "systemctl stop qlease-replica")
    if IS_CONTROL:
        fleet.run_on_host(2, "systemctl start qlease-replica")
    else:
        fleet.run_playbook("deploy.yml", "-e", "qlease_retry_count=1", f"--limit={NETWORK}.2")
        assert "Wait until the service is ready" in fleet.describe_first_failure()

    fleet.run_on_host(3, "systemctl start qlease-replica")
    fleet.wait_for_replicas(3)
    exit_code = fleet.run_playbook("deploy.yml", f"--limit=!{NETWORK}.4")
    is_refused = "keeps its fault margin" in fleet.describe_first_failure()
    assert is_refused or exit_code == 0, fleet.describe_first_failure()
    return is_refused, (
        f"deploy.yml exits with {exit_code}; {fleet.count_ready_gateways()} of 1 gateways are ready"
    )


run_reproduction(reproduce_bug)
