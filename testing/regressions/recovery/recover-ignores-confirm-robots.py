#!/usr/bin/env python3
"""Usage: recover-ignores-confirm-robots.py PATH_TO_QLEASE [--control].

The control omits the first, interrupted run.
"""

from recovery_harness import IS_CONTROL, Fleet, run_reproduction


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    if not IS_CONTROL:
        fleet.interrupt_recovery()
    exit_code = fleet.run_playbook("recover.yml", "-e", "qlease_confirm_robots=true")
    statuses = fleet.get_robot_statuses()
    return (
        "active" in statuses.values(),
        f"recover.yml with qlease_confirm_robots=true exits with {exit_code} and restores "
        f"{statuses}",
    )


run_reproduction(reproduce_bug)
