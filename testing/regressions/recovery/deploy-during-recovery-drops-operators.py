#!/usr/bin/env python3
"""Interrupts recover.yml before it creates the new cluster, runs deploy.yml, and repeats recover.yml.
--control omits deploy.yml.
"""

from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    Fleet,
    create_operator_key,
    kill_process,
    run_reproduction,
    wait_until,
)


def reproduce_bug():
    fleet = Fleet(replica_count=4)
    fleet.enrol_robot("amr-1")
    options = ["--public-key", create_operator_key("eva"), "--role=administrator", "--yes"]
    fleet.run_client("operator", "add", "eva", *options)
    fleet.delete_data_directories([3, 4])

    process, bundle_file = fleet.start_playbook("recover.yml"), Path("fleet/trust-bundle.toml")
    wait_until(
        lambda: not bundle_file.exists() or process.poll() is not None,
        "the removal of the old trust bundle",
        600,
        0.01,
    )
    assert process.poll() is None, fleet.describe_first_failure()
    kill_process(process)
    assert not bundle_file.exists(), "recover.yml created the cluster before the interruption"

    if not IS_CONTROL:
        fleet.run_playbook("deploy.yml")
    exit_code = fleet.run_playbook("recover.yml")
    print(fleet.playbook_log.read_text()[-1200:])
    if exit_code != 0:
        assert not IS_CONTROL and "eva" in fleet.playbook_log.read_text()
        return False, "recover.yml refuses the cluster, and names the missing operator"
    has_operator = "eva" in fleet.run_client("operator", "list").stdout
    return not has_operator, (
        f"recover.yml exits with 0 and restores {fleet.get_robot_statuses()}; "
        f"the cluster has the operator eva: {has_operator}"
    )


run_reproduction(reproduce_bug)
