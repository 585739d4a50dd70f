#!/usr/bin/env python3
"""Lists the contacts of a blocked ID that a restore enrols in south during the period.

The reports of robot-0 in north do not cover that period. --control does not block the ID.
"""

import os
import secrets
import subprocess
from pathlib import Path

from exposure_harness import format_time, read_exposure
from reports_harness import (
    IS_CONTROL,
    Gateway,
    configure_gateways,
    publish_gateways,
    run_qlease,
    run_scenario,
    start_agents,
    wait_until,
)
from submission_harness import start_cluster, write_config

CLOCK_SOURCE_FILE = Path(__file__).resolve().parents[1] / "clock_offset.c"
OFFSET_S = -3600


def create_source_backup() -> None:
    config = "admin/source.toml"
    write_config(config, 7800, cluster="source")
    replicas = start_cluster("source", 7800, config)
    run_qlease("site create south --zone dock", config)
    key_option = f"--key-hash {secrets.token_hex(32)}"
    run_qlease(f"robot enrol suspect --site south --zone dock {key_option} --yes", config)
    run_qlease("backup create --out backup.archive", config)
    for replica in replicas:
        replica.kill()


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    create_source_backup()
    if not IS_CONTROL:
        Path("offset").write_bytes(OFFSET_S.to_bytes(8, "little", signed=True))
        subprocess.run(["cc", "-shared", "-fPIC", "-o", "clock.so", CLOCK_SOURCE_FILE], check=True)
        os.environ.update(LD_PRELOAD=str(Path("clock.so").resolve()), CLOCK_OFFSET_FILE="offset")
        run_qlease("robot revoke suspect --block-unknown --reason stolen --yes")
        del os.environ["LD_PRELOAD"]
    # The period starts 60 s before the agent, and after the timestamp of the block.
    options = f"--since {format_time(-60)}"
    gateway = Gateway(0)
    configure_gateways(north=[gateway.address])
    publish_gateways(gateway.address)
    start_agents(1)
    run_qlease(
        "backup restore backup.archive --trust-bundle source/trust-bundle.toml "
        "--assume-no-later-revocations --yes --timeout 60"
    )
    assert wait_until(
        lambda: "robot-0" in read_exposure("unknown", options)["uncovered_robots"], 120
    ), "the gateway does not report robot-0"
    uncovered_ids = read_exposure("suspect", options)["uncovered_robots"]
    return "robot-0" not in uncovered_ids, f"the uncovered robots are {uncovered_ids}"


run_scenario(check_scenario)
