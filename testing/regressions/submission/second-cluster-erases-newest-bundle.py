#!/usr/bin/env python3
"""Rotates the keys of two clusters that share an operator key. --control rotates only the first."""

from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    run_qlease,
    run_scenario,
    start_cluster,
    wait_until,
    write_config,
)


def check_scenario(replicas):
    write_config("admin/second.toml", 7800, cluster="second")
    start_cluster("second", 7800, "admin/second.toml")

    def read_bundles():
        return {
            path.read_bytes()
            for path in Path("admin").rglob("*")
            if path.is_file() and path.stat().st_size > 20_000
        }

    run_qlease("cluster rotate-keys --yes")
    assert wait_until(lambda: run_qlease("status") and read_bundles()), "no bundle was stored"
    first_bundles = read_bundles()
    if not IS_CONTROL:
        run_qlease("cluster rotate-keys --yes", "admin/second.toml")
    assert wait_until(lambda: run_qlease("status", "admin/second.toml"))
    is_kept = first_bundles <= read_bundles()
    return not is_kept, f"the first cluster's newest bundle is still stored: {is_kept}"


run_scenario(check_scenario)
