#!/usr/bin/env python3
"""Usage: recover-stops-at-skipped-removal.py PATH_TO_QLEASE [--control].

The first run of recover.yml fails just before the restore. An operator then gives an ID that the backup
revoked to a successor, and runs the playbook again. The control has no successor.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Fleet, compute_sha256, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    fleet.revoke_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    recovery_directory = Path(f"fleet/lost-{fleet.cluster_id}")
    # The playbook's `rm -f unconfirmed-*.txt` fails on a directory.
    (recovery_directory / "unconfirmed-old.txt").mkdir(parents=True)
    assert fleet.run_playbook("recover.yml") != 0
    (recovery_directory / "unconfirmed-old.txt").rmdir()
    if not IS_CONTROL:
        enrolment = ("robot", "enrol", "amr-1", "--site=north", "--yes")
        fleet.run_client(*enrolment, f"--key-hash={compute_sha256('temporary')}")
        for command in "retire", "release":
            fleet.run_client("robot", command, "amr-1", "--reason=replacement", "--yes")
        fleet.run_client(*enrolment, f"--key-hash={compute_sha256('successor')}")

    exit_code = fleet.run_playbook("recover.yml")
    if "Restored the state after" not in fleet.playbook_log.read_text():
        return True, "recover.yml stops before it gives the robots the new trust bundle"
    assert (exit_code == 0) == IS_CONTROL, f"exit code is {exit_code}"
    assert IS_CONTROL or "amr-1" in (recovery_directory / "skipped-removals.txt").read_text()
    return False, "recover.yml completes the recovery, and reports any skipped removal"


run_reproduction(reproduce_bug)
