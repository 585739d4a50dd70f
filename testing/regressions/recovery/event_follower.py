"""Follows the console's event stream with `after` across a recovery."""

import json
import urllib.error
import urllib.request
from pathlib import Path

import tomllib
from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    kill_process,
    run_command,
    start_process,
    wait_until,
)

CONSOLE_URL = "http://127.0.0.1:7480"


def start_console(cluster):
    process = start_process(
        "console.log", QLEASE, "console", "--config", cluster.config_file, "--token-file=token"
    )
    probe = ("curl", "-sf", f"{CONSOLE_URL}/openapi.yaml")
    wait_until(lambda: run_command(*probe, check=False).returncode == 0, "the console")
    return process


def read_decisions(after, last_reason):
    """Return the decisions of the stream, up to the first whose reason is `last_reason`."""
    request = urllib.request.Request(
        f"{CONSOLE_URL}/api/v1/events?after={after}",
        headers={"Authorization": f"Bearer {Path('token').read_text().strip()}"},
    )
    decisions = []
    with urllib.request.urlopen(request, timeout=60) as stream:
        for line in stream:
            if line.startswith(b"data:"):
                decisions.append(json.loads(line.removeprefix(b"data:")))
                if decisions[-1]["reason"] == last_reason:
                    return decisions
    raise EOFError(f"the stream ended before a decision with the reason {last_reason!r}")


def resume_after_recovery() -> tuple[bool, str]:
    cluster = old_cluster = Cluster("old")
    cluster.create_site()
    for index in range(4):
        cluster.enrol_robot(f"amr-{index}", f"--reason=old-{index}")
        if index == 0:
            cluster.run_client("backup", "create", "--out=backup.archive")
    # The follower has seen decisions that the backup lacks.
    console = start_console(cluster)
    last_sequence = read_decisions(0, "old-3")[-1]["sequence"]
    assert len(read_decisions(last_sequence - 1, "old-3")) == 1, "a bare sequence does not resume"
    kill_process(console)
    if not IS_CONTROL:
        cluster.stop_servers()
        cluster = old_cluster.restore_backup()
    cluster.revoke_robot("amr-0")
    for index in range(last_sequence):
        cluster.enrol_robot(f"new-{index}", f"--reason=new-{index}")
    last_reason = f"new-{last_sequence - 1}"
    start_console(cluster)
    reasons = [decision["reason"] for decision in read_decisions(0, last_reason)]
    assert "stolen" in reasons, "a new stream lacks the revocation"
    try:
        reasons = [decision["reason"] for decision in read_decisions(last_sequence, last_reason)]
    except urllib.error.HTTPError as error:
        assert error.code in (400, 410), error
        cluster_id = tomllib.loads(cluster.bundle_file.read_text())["bundle"]["cluster"]
        decisions = read_decisions(f"1-{cluster_id}", last_reason)
        assert [decision["reason"] for decision in decisions] == reasons[1:], (
            "an ID does not resume"
        )
        return False, f"after={last_sequence} is refused with HTTP {error.code}"
    return "stolen" not in reasons, (
        f"after an acknowledged revocation with the reason 'stolen', a follower that resumes with "
        f"after={last_sequence} gets HTTP 200 and the reasons {reasons}"
    )
