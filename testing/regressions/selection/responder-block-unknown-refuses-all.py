#!/usr/bin/env python3
"""See responder-block-unknown-refuses-all.md."""

import selection_harness as harness


def check_selection():
    harness.run_qlease("keygen", "operator", "--out-dir", "eva", check=True)
    harness.run_qlease(
        "operator",
        "add",
        "eva",
        "--public-key",
        "eva/operator.pub",
        "--role",
        "responder",
        "--site",
        "north",
        "--yes",
        check=True,
    )
    config = (
        harness.Path("data/operator.toml")
        .read_text()
        .replace("data/operator.key", "eva/operator.key")
    )
    harness.Path("eva.toml").write_text(config)
    options = [] if harness.IS_CONTROL else ["--block-unknown"]
    result = harness.run_qlease(
        "robot",
        "revoke",
        "north-0001",
        "amr-77",
        *options,
        "--config",
        "eva.toml",
        "--reason",
        "test",
        "--yes",
    )
    is_active = "north-0001" in harness.list_ids("active")
    return (
        is_active and "--block-unknown" not in result.stdout,
        f"exit code {result.returncode}, north-0001 active: {is_active}",
    )


harness.run_check(check_selection)
