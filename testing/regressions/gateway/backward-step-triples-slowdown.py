#!/usr/bin/env python3
# expected-failure
"""Corrects the clocks of all replicas, which were 15 s fast. The robots' clocks are correct.

The control has a step of 2 s.
"""

from clock_correction import check_recovery
from gateway_harness import run_reproduction

run_reproduction(
    lambda cluster, is_control: check_recovery(
        cluster, robot_offset_s=0, should_restart=False, step_s=2 if is_control else 15
    )
)
