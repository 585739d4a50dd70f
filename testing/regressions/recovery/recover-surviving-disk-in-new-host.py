#!/usr/bin/env python3
"""Usage: recover-surviving-disk-in-new-host.py PATH_TO_QLEASE [--control].

In the control, the disk stays in its host.
"""

from recovery_harness import IS_CONTROL, Fleet, run_reproduction


def reproduce_bug():
    fleet = Fleet(replica_count=4, host_count=5)
    fleet.enrol_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    if not IS_CONTROL:
        # Host 2 fails, and the new host 5 gets its disk with /var/lib/qlease.
        archive = fleet.run_on_host(
            2, "systemctl stop qlease-replica; tar -C /var/lib -cz qlease | base64"
        ).stdout
        fleet.disconnect_host(2)
        fleet.run_on_host(5, "base64 -d | tar -C /var/lib -xz", input=archive)
        fleet.replica_hosts[1] = 5
        fleet.generate_files()
    exit_codes = [fleet.run_playbook("recover.yml")]
    lacks_package = any(
        text in fleet.describe_first_failure()
        for text in ("service not loaded", "qlease: not found")
    )
    if exit_codes != [0]:
        # The operator installs the package by hand, and tries again.
        fleet.install_package(5)
        exit_codes.append(fleet.run_playbook("recover.yml"))
    statuses, ready_count = fleet.confirm_robots(), fleet.get_status().get("ready_count")
    return lacks_package or exit_codes[-1] != 0 or ready_count != 4 or statuses != {
        "amr-1": "active"
    }, (
        f"runs of recover.yml exit with {exit_codes}, restore {statuses} and leave {ready_count} "
        f"of 4 replicas ready. {fleet.describe_first_failure()}"
    )


run_reproduction(reproduce_bug)
