#!/usr/bin/env python3
"""Usage: recover-counts-damaged-directory.py PATH_TO_QLEASE [--control]. The control damages no file."""

from recovery_harness import IS_CONTROL, Fleet, run_reproduction

DAMAGE_SCRIPT = """systemctl stop qlease-replica
    printf damaged >>"$(ls /var/lib/qlease/data/commits-*.log | tail -n 1)" """


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    if not IS_CONTROL:
        fleet.run_on_host(2, DAMAGE_SCRIPT)
    assert fleet.run_playbook("recover.yml") == 0, fleet.describe_first_failure()
    assert fleet.confirm_robots() == {"amr-1": "active"}
    is_complete = "includes every acknowledged decision" in fleet.playbook_log.read_text()
    return is_complete != IS_CONTROL, f"recover.yml reports a complete backup: {is_complete}"


run_reproduction(reproduce_bug)
