#!/usr/bin/env python3
"""Usage: recover-counts-damaged-directory.py PATH_TO_QLEASE [--control]. The control damages no file."""

from pathlib import Path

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
    statuses = fleet.get_robot_statuses()
    lists = [path.read_text() for path in Path("fleet").glob("lost-*/unconfirmed-*.txt")]
    expected = ({"amr-1": "active"}, []) if IS_CONTROL else ({"amr-1": "revoked"}, ["amr-1\n"])
    return (statuses, lists) != expected, f"recover.yml restores {statuses} and lists {lists}"


run_reproduction(reproduce_bug)
