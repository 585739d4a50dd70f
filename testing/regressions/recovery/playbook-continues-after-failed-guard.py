#!/usr/bin/env python3
"""Usage: playbook-continues-after-failed-guard.py PATH_TO_QLEASE [--control].

In the control, every host has Python.
"""

from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    Fleet,
    get_motion_mode,
    poll_until,
    run_command,
    run_reproduction,
)


def reproduce_bug():
    fleet = Fleet(gateway_hosts=(8, 9))
    fleet.start_agent("amr-1")
    if not IS_CONTROL:
        # Any fault that fails one replica's host in select-user.yml has this effect.
        fleet.run_on_host(7, "mv /usr/bin/python3 /usr/bin/python3.disabled")
    print(run_command("ansible-playbook", "--version").stdout.splitlines()[0])
    exit_code = fleet.run_playbook("recover.yml")
    assert "PLAY RECAP" in fleet.playbook_log.read_text(), fleet.playbook_log.read_text()
    print("The guard failed:", "has 7 ready replicas" in fleet.playbook_log.read_text())
    poll_until(lambda: get_motion_mode("amr-1") != "normal", 4)
    ready_count, has_bundle = fleet.count_ready_gateways(), Path("fleet/trust-bundle.toml").exists()
    return ready_count != 2 or not has_bundle, (
        f"after recover.yml on a cluster with 7 ready replicas (exit code {exit_code}), "
        f"{ready_count} of 2 gateways run, "
        f"the robot's mode is {get_motion_mode('amr-1')}, and fleet/trust-bundle.toml exists: "
        f"{has_bundle}"
    )


run_reproduction(reproduce_bug)
