#!/usr/bin/env python3
"""Corrects the clocks of all replicas, which were 5 s fast, and waits for the robots' full speed.

The agents have their default settings. The control restarts them after the correction.
"""

from clock_correction import check_recovery
from gateway_harness import run_reproduction

run_reproduction(
    lambda cluster, is_control: check_recovery(cluster, robot_offset_s=0, should_restart=is_control)
)
