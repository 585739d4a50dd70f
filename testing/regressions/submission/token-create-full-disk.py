#!/usr/bin/env python3
"""Creates a join token with its output file on a full disk. --control leaves free space."""

from submission_harness import IS_CONTROL, list_tokens, mount_small_disk, run_qlease, run_scenario


def check_scenario(replicas):
    mount_small_disk("disk", is_full=not IS_CONTROL)
    result = run_qlease(
        "robot join-token create --site north --zone dock --out disk/token", check=False
    )
    unnamed_ids = [
        token["id"]
        for token in list_tokens()
        if token["state"] == "usable" and token["id"] not in result.stdout + result.stderr
    ]
    return (
        bool(unnamed_ids),
        f"create exited with {result.returncode}; usable tokens that its output does not name: "
        f"{len(unnamed_ids)}",
    )


run_scenario(check_scenario)
