#!/usr/bin/env python3
"""Replaces a replica on its own host, and rotates keys. The control uses an empty key directory."""

import shutil
from pathlib import Path

from storage_harness import get_last_line, run_reproduction, wait_until

REPLICA_ID = 3
DIRECTORY = Path(f"replica-{REPLICA_ID}")


def read_later_keys():
    return {path.name: path.read_bytes() for path in DIRECTORY.glob("attestation.key.*")}


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    wait_until(read_later_keys, "the replica has generated its next attestation key")
    cluster.stop_replicas([REPLICA_ID])
    suspect_keys = read_later_keys()

    shutil.rmtree(DIRECTORY if is_control else DIRECTORY / "data")
    for name in "identity.key", "attestation.key", "replica.pub":
        (DIRECTORY / name).unlink(missing_ok=True)
    result = cluster.run_command("keygen", "replica", "--out-dir", DIRECTORY, check=is_control)
    if result.returncode:
        return False, f"keygen refuses the directory: {get_last_line(result.stderr)}"
    cluster.run_command(
        *("cluster", "replace-replica", REPLICA_ID, "--public-key", DIRECTORY / "replica.pub"),
        *("--reason", "suspect keys", "--yes", "--timeout", 30),
    )
    cluster.run_command("cluster", "export-bundle", "--out", DIRECTORY / "trust-bundle.toml")
    cluster.write_replica_config(REPLICA_ID, DIRECTORY, "trust-bundle.toml")
    cluster.start_replicas([REPLICA_ID])
    process = cluster.replicas[REPLICA_ID]
    wait_until(lambda: process.poll() or cluster.is_ready(REPLICA_ID), "the replica is ready")
    if process.poll() and not is_control:
        return (
            False,
            f"the replica refuses to start: {get_last_line((DIRECTORY / 'log').read_text())}",
        )

    def rotate_keys():
        cluster.run_command("cluster", "rotate-keys", "--yes", check=False)
        return not (DIRECTORY / "attestation.key").exists()

    wait_until(rotate_keys, "a rotation retires the new replica's first attestation key")
    cluster.wait_for_ready_count(7)
    # With only the suspect key, the replica attests if and only if the bundle has that key.
    cluster.stop_replicas([REPLICA_ID])
    for name in read_later_keys():
        (DIRECTORY / name).unlink()
    for name, contents in suspect_keys.items():
        (DIRECTORY / name).touch(0o600)
        (DIRECTORY / name).write_bytes(contents)
    cluster.start_replicas([REPLICA_ID])

    def get_state():
        return cluster.get_status()["replicas"][REPLICA_ID]

    def is_decided():
        state = get_state()
        return state["state"] == "ready" or "attestation key" in (state["problem"] or "")

    wait_until(is_decided, "the replica attests, or reports a missing attestation key")
    state = get_state()
    return state["state"] == "ready", (
        f"with only the key copied before the replacement, replica {REPLICA_ID} is {state['state']} "
        f"in epoch {cluster.get_status()['epoch']}"
    )


run_reproduction(reproduce_bug)
