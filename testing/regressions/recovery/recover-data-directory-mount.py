#!/usr/bin/env python3
"""Usage: recover-data-directory-mount.py PATH_TO_QLEASE [--control].

In the control, no data directory is a mount point.
"""

from recovery_harness import IS_CONTROL, Fleet, run_reproduction

MOUNT_SCRIPT = """systemctl stop qlease-replica; cd /var/lib/qlease; mv data original; mkdir data
    mount -t tmpfs tmpfs data; cp -a original/. data; rm -r original; systemctl start qlease-replica"""


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    if not IS_CONTROL:
        for host in (1, 2):
            fleet.run_on_host(host, MOUNT_SCRIPT)
        fleet.wait_for_replicas(4)
    fleet.enrol_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    exit_codes = [fleet.run_playbook("recover.yml")]
    failure = fleet.describe_first_failure()
    if exit_codes != [0]:
        exit_codes.append(fleet.run_playbook("recover.yml"))
    statuses = fleet.confirm_robots()
    return statuses != {
        "amr-1": "active"
    }, f"runs of recover.yml exit with {exit_codes} and restore {statuses}. {failure}"


run_reproduction(reproduce_bug)
