#!/usr/bin/env python3
"""Runs recover.yml on a cluster with the suite fn-dsa-512. The control has the default suite."""

import re
from pathlib import Path

from recovery_harness import IS_CONTROL, Fleet, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    expected_suite = "ml-dsa-44" if IS_CONTROL else "fn-dsa-512"
    fleet = Fleet(replica_count=4, suite=expected_suite)
    fleet.delete_data_directories([3, 4])
    assert fleet.run_playbook("recover.yml") == 0, fleet.describe_first_failure()
    bundle = Path("fleet/trust-bundle.toml").read_text()
    assert fleet.cluster_id not in bundle
    suite = re.search(r'^suite = "(.+)"', bundle, re.MULTILINE)[1]
    return suite != expected_suite, f"the new cluster has {suite}, expected {expected_suite}"


run_reproduction(reproduce_bug)
