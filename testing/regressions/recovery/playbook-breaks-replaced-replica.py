#!/usr/bin/env python3
"""Usage: playbook-breaks-replaced-replica.py PATH_TO_QLEASE [--control].

The control exports the new trust bundle into fleet.
"""

from recovery_harness import IS_CONTROL, Fleet, poll_until, run_reproduction


def reproduce_bug():
    fleet = Fleet()
    fleet.replace_replica(7, "fleet/trust-bundle.toml" if IS_CONTROL else "trust-bundle.toml")
    exit_code = fleet.run_playbook("deploy.yml")
    playbook_ready_count = fleet.get_status()["ready_count"]
    fleet.run_on_host(7, "systemctl restart qlease-replica", check=False)
    is_ready = poll_until(lambda: fleet.get_status()["ready_count"] == 7, 30)
    print(
        fleet.run_on_host(7, "qlease config validate /etc/qlease/replica.toml", check=False).stderr
    )
    return not is_ready, (
        f"deploy.yml exits with {exit_code} and leaves {playbook_ready_count} of 7 replicas ready; "
        f"{fleet.get_status()['ready_count']} are ready after a restart of the replaced one. "
        f"{fleet.describe_first_failure()}"
    )


run_reproduction(reproduce_bug)
