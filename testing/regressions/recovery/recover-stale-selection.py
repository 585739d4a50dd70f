#!/usr/bin/env python3
"""Usage: recover-stale-selection.py PATH_TO_QLEASE [--control].

The control omits the first, interrupted run.
"""

from recovery_harness import IS_CONTROL, Fleet, poll_until, run_reproduction


def reproduce_bug():
    fleet = Fleet()
    fleet.enrol_robot("amr-1")
    for host in (5, 6, 7):
        fleet.run_on_host(host, "systemctl stop qlease-replica")
    if not IS_CONTROL:
        fleet.interrupt_recovery()
    # No disk was lost, so the operator abandons the recovery and starts the replicas.
    for host in fleet.replica_hosts:
        fleet.run_on_host(host, "systemctl start qlease-replica", check=False)
    if not poll_until(lambda: fleet.get_status().get("ready_count") == 7, 60) and not IS_CONTROL:
        return False, "the old cluster does not start after a backup was selected"
    fleet.revoke_robot("amr-1")
    fleet.enrol_robot("amr-2")
    fleet.delete_data_directories([4, 5, 6, 7])
    exit_code = fleet.run_playbook("recover.yml", "-e", "qlease_assume_no_later_revocations=true")
    statuses = fleet.get_robot_statuses()
    claims_completeness = "includes every acknowledged decision" in fleet.playbook_log.read_text()
    is_bug = statuses.get("amr-1") == "active" or (exit_code == 0 and "amr-2" not in statuses)
    return is_bug, (
        "after the acknowledged revocation of amr-1 and enrolment of amr-2, the recovered "
        f"cluster has {statuses}; "
        f"exit code {exit_code}, claims every acknowledged decision: {claims_completeness}"
    )


run_reproduction(reproduce_bug)
