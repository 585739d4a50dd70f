#!/usr/bin/env python3
"""Replaces replica 3, and then again with its first keys. The control uses new keys both times."""

import shutil
import time

from storage_harness import get_last_line, poll_until, run_reproduction


def replace_replica(cluster, directory, check):
    """Returns the exit code of the replacement, and whether the keys in `directory` then serve as
    replica 3.
    """
    cluster.stop_replicas([3])
    arguments = ["--public-key", f"{directory}/replica.pub", "--reason", "compromised", "--yes"]
    result = cluster.run_command("cluster", "replace-replica", 3, *arguments, check=check)
    print(get_last_line(result.stderr + result.stdout))
    cluster.run_command("cluster", "export-bundle", "--out", f"{directory}/trust-bundle.toml")
    cluster.write_replica_config(3, directory, "trust-bundle.toml")
    cluster.start_replicas([3], directory)
    return result.returncode, poll_until(lambda: cluster.is_ready(3), 20)


def reproduce_bug(cluster, is_control):
    cluster.start_cluster()
    shutil.copytree("replica-3", "first-keys", ignore=shutil.ignore_patterns("data", "log"))
    for directory in "second-keys", "third-keys":
        cluster.run_command("keygen", "replica", "--out-dir", directory)
    replace_replica(cluster, "second-keys", check=True)
    time.sleep(3)
    exit_code, is_ready = replace_replica(
        cluster, "third-keys" if is_control else "first-keys", check=is_control
    )
    cluster.stop_replicas([5, 6])
    revocation_exit_code = cluster.revoke_robot("robot-1", check=False).returncode
    return not is_control and (exit_code == 0 or is_ready), (
        f"replace-replica with {'new' if is_control else 'the replaced'} keys exits with "
        f"{exit_code}; their holder is "
        f"{'ready' if is_ready else 'not ready'}; a revocation that needs its receipt exits with "
        f"{revocation_exit_code}"
    )


run_reproduction(reproduce_bug)
