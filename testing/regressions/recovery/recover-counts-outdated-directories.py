#!/usr/bin/env python3
"""Recovers from old copies of two of four data directories, and a backup that is longer than both.

A revocation follows the backup. The control keeps the current directories.
"""

from recovery_harness import IS_CONTROL, Fleet, run_reproduction

SURVIVING_HOSTS = (1, 2)
DATA_DIRECTORY = "/var/lib/qlease/data"


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    for host in SURVIVING_HOSTS:
        fleet.run_on_host(host, f"systemctl stop qlease-replica; cp -a {DATA_DIRECTORY} /var/old")
        fleet.run_on_host(host, "systemctl start qlease-replica")
        fleet.wait_for_replicas(4)
    fleet.enrol_robot("amr-2")
    fleet.run_client("backup", "create", "--out=last.archive")
    fleet.revoke_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    for host in () if IS_CONTROL else SURVIVING_HOSTS:
        fleet.run_on_host(host, f"systemctl stop qlease-replica; rm -r {DATA_DIRECTORY}")
        fleet.run_on_host(host, f"cp -a /var/old {DATA_DIRECTORY}")
    exit_code = fleet.run_playbook("recover.yml", "-e", '{"qlease_backup_files":["last.archive"]}')
    assert exit_code == 0, fleet.describe_first_failure()
    assert "active" not in fleet.get_robot_statuses().values()
    is_complete = "includes every acknowledged decision" in fleet.playbook_log.read_text()
    return is_complete != IS_CONTROL, f"recover.yml reports a complete backup: {is_complete}"


run_reproduction(reproduce_bug)
