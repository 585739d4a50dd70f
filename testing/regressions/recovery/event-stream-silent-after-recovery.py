#!/usr/bin/env python3
"""Usage: event-stream-silent-after-recovery.py PATH_TO_QLEASE [--control].

The control restarts only the console.
"""

import re
from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    kill_process,
    run_command,
    run_reproduction,
    start_process,
    wait_until,
)

CONSOLE_URL = "http://127.0.0.1:7480"


def start_console(cluster):
    process = start_process(
        "console.log", QLEASE, "console", "--config", cluster.config_file, "--token-file=token"
    )
    wait_until(
        lambda: (
            run_command("curl", "-sf", f"{CONSOLE_URL}/openapi.yaml", check=False).returncode == 0
        ),
        "the console",
    )
    return process


def read_events(*options):
    """Return the HTTP status and the text that the stream sends within 6 s."""
    authorization = f"Authorization: Bearer {Path('token').read_text().strip()}"
    command = [
        "curl",
        "-sN",
        "--max-time",
        "6",
        "-w",
        "%{http_code}",
        "-H",
        authorization,
        *options,
        f"{CONSOLE_URL}/api/v1/events?after=0",
    ]
    output = run_command(*command, check=False).stdout
    return int(output[-3:]), output[:-3]


def reproduce_bug():
    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    for index in range(8):
        cluster.enrol_robot(f"amr-{index}")
    console = start_console(cluster)
    last_id = re.findall(r"^id: ?(.*)$", read_events()[1], re.MULTILINE)[-1]
    kill_process(console)
    if not IS_CONTROL:
        cluster.run_client("backup", "create", "--out=backup.archive")
        cluster.stop_servers()
        cluster = old_cluster.restore_backup()
    start_console(cluster)
    cluster.revoke_robot("amr-1")
    status, text = read_events("-H", f"Last-Event-ID: {last_id}")
    assert "stolen" in read_events()[1], "a new stream lacks the revocation"
    event_count = len(re.findall(r"^data:", text, re.MULTILINE))
    return status == 200 and event_count == 0, (
        f"after an acknowledged revocation, a follower that resumes with Last-Event-ID {last_id} "
        f"gets HTTP {status} and {event_count} events"
    )


run_reproduction(reproduce_bug)
