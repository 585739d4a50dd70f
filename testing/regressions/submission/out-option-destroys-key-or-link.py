#!/usr/bin/env python3
"""Names the private key and a symbolic link as output files. --control names new files."""

import os
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario


def check_scenario(replicas):
    key = Path("admin/operator.key").read_bytes()
    Path("target.csv").write_text("old")
    os.symlink("target.csv", "link.csv")
    paths = ("first.csv", "second.csv") if IS_CONTROL else ("link.csv", "admin/operator.key")
    exit_codes = [
        run_qlease(f"robot export --out {path}", check=False).returncode for path in paths
    ]
    is_link_lost, is_key_lost = (
        not os.path.islink("link.csv"),
        Path("admin/operator.key").read_bytes() != key,
    )
    return (
        is_link_lost or is_key_lost,
        f"exit codes {exit_codes}; link replaced: {is_link_lost}; private key overwritten: "
        f"{is_key_lost}",
    )


run_scenario(check_scenario)
