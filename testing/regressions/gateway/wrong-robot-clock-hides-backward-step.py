#!/usr/bin/env python3
# expected-failure
"""Corrects the clocks of all replicas, which were 5 s fast, while the robots' clocks are 60 s slow.

In the control, the robots' clocks are correct.
"""

from clock_correction import check_recovery
from gateway_harness import run_reproduction

run_reproduction(
    lambda cluster, is_control: check_recovery(
        cluster, robot_offset_s=0 if is_control else -60, should_restart=False
    )
)
