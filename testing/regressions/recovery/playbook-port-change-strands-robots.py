#!/usr/bin/env python3
"""Changes the `port` of a site's only gateway in the deployment file, and runs deploy.yml.

The control raises `key_generation` instead, which also restarts the gateway.
"""

import json
import re
import shlex
import time
from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    NETWORK,
    Fleet,
    get_motion_mode,
    poll_until,
    run_qlease,
    run_reproduction,
)

LEASE_DURATION_S = 3
RECOVERY_TIMEOUT_S = 20
DIRECTORY_TIMEOUT_S = 120


def knows_new_port() -> bool:
    return any(":7600" in path.read_text() for path in Path("amr-1").rglob("*.toml"))


def reproduce_bug() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4)
    fleet.start_agent("amr-1")
    deployment = Path("deployment.toml").read_text()
    setting = "key_generation = 2" if IS_CONTROL else "port = 7600"
    deployment = deployment.replace(f'"{NETWORK}.1" }}', f'"{NETWORK}.1", {setting} }}')
    Path("deployment.toml").write_text(deployment)
    run_qlease("config", "generate", "deployment.toml", "--out-dir", "fleet")
    exit_code = fleet.run_playbook("deploy.yml")
    assert "PLAY RECAP" in fleet.playbook_log.read_text(), fleet.playbook_log.read_text()
    if match := re.search(r"`qlease (site set-gateways [^`{]*)`", fleet.playbook_log.read_text()):
        fleet.read_json(*shlex.split(match[1]))
        assert poll_until(knows_new_port, DIRECTORY_TIMEOUT_S), "the robot did not learn port 7600"
        exit_code = fleet.run_playbook("deploy.yml")
    assert exit_code == 0, fleet.describe_first_failure()
    # The last lease from an old port must have expired.
    time.sleep(LEASE_DURATION_S)
    has_lease = poll_until(lambda: get_motion_mode("amr-1") == "normal", RECOVERY_TIMEOUT_S)
    return not has_lease, (
        f"deploy.yml exits with {exit_code}; the published gateways are "
        f"{json.dumps(fleet.read_json('site', 'gateways'))}; the robot has a lease: {has_lease}"
    )


run_reproduction(reproduce_bug)
