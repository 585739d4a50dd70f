#!/usr/bin/env python3
"""Runs `doctor` for a restarted replica with three peers. The control has four."""

import subprocess

from submission_harness import (
    IS_CONTROL,
    OPENER,
    run_qlease,
    run_scenario,
    start_qlease,
    wait_until,
)

REPLICA_CONFIG = "cluster/replica-0/replica.toml"
ATTEMPT_COUNT = 3


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    for replica in replicas[: 3 if IS_CONTROL else 4]:
        replica.kill()
        replica.wait()
    process = start_qlease(f"replica --config {REPLICA_CONFIG}")
    assert wait_until(lambda: OPENER.open("http://127.0.0.1:7410/livez")), "/livez does not answer"
    is_reported_stopped = all(
        "the replica does not run" in run_qlease(f"doctor {REPLICA_CONFIG}", check=False).stdout
        for _ in range(ATTEMPT_COUNT)
    )
    assert process.poll() is None, f"the replica exited with {process.returncode}"
    return is_reported_stopped, f"doctor calls the running replica stopped: {is_reported_stopped}"


run_scenario(check_scenario)
