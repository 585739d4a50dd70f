#!/usr/bin/env python3
"""Resends a revocation while replicas 0 and 1 are down. --control stops replicas 5 and 6."""

import subprocess
import time

from submission_harness import (
    IS_CONTROL,
    enrol_robot,
    get_status,
    run_qlease,
    run_scenario,
    save_revocation,
    start_qlease,
    wait_for_line,
)


def check_scenario(replicas):
    for index in range(10):
        run_qlease(f"robot label amr-1 --set firmware={index} --yes")
    save_revocation()
    for replica in replicas[5:] if IS_CONTROL else replicas[:2]:
        replica.kill()
    enrol_robot("amr-2")
    start_time = time.monotonic()
    resend = start_qlease("decision resend", stderr=subprocess.PIPE)
    wait_for_line(resend, "Submitted decision")
    delay_s = time.monotonic() - start_time
    return (
        delay_s > 1.5,
        f"resend submitted the revocation after {delay_s:.2f} s and exited with {resend.wait()}; "
        f"robot is {get_status()}",
    )


run_scenario(check_scenario)
