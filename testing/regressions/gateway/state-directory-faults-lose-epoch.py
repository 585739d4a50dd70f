#!/usr/bin/env python3
"""Rotates keys while the state directories are full, and then damages and write-protects the gateway's.

In the control the directories have space.
"""

import contextlib
import shutil
from pathlib import Path

from gateway_harness import (
    Cluster,
    poll_until,
    read_endpoint,
    read_metric,
    run_reproduction,
    run_shell,
    wait_until,
)


def mount_small_file_system(directory: Path) -> None:
    saved_directory = shutil.copytree(
        directory, f"saved-{directory.name}", ignore=shutil.ignore_patterns("*.reserve")
    )
    run_shell(f"mount -t tmpfs -o size=1m,mode=0700 tmpfs {directory}")
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)


def has_stored_epoch(directories: list[Path], epoch: int) -> bool:
    """Waits until each of `directories` holds a bundle of `epoch`."""
    return poll_until(
        lambda: all(
            any(
                f"epoch = {epoch}\n" in path.read_text() for path in directory.glob("*newest*.toml")
            )
            for directory in directories
        ),
        60,
    )


def reproduce_bug(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_site(gateway_count=1)
    (agent,) = cluster.start_agents(1)
    directories = [Path("north-0"), Path("amr-0/state")]
    for process, directory in zip([cluster.gateways[0], agent.process], directories, strict=True):
        cluster.stop_process(process)
        mount_small_file_system(directory)
    cluster.start_gateway(0, should_wait=False)
    agent.start_process()
    wait_until(agent.has_lease, "the agent has a lease")
    poll_until(lambda: all(any(directory.glob("*.reserve")) for directory in directories), 10)
    for epoch in 1, 2:
        for directory in [] if is_control else directories:
            with contextlib.suppress(OSError):
                (directory / f"filler-{epoch}").write_bytes(bytes(2 << 20))
        cluster.submit_change("cluster", "rotate-keys")
        # The agent's first bundle replaces no file, so no reserve is left for its second one.
        if not has_stored_epoch(directories[: 3 - epoch], epoch):
            return True, f"epoch {epoch} is not stored"

    (stored_file,) = directories[0].glob("*.toml")
    cluster.stop_process(cluster.gateways[0])
    run_shell("rm -f north-0/filler-*")
    stored_file.write_text(stored_file.read_text().replace("epoch = 2\n", "epoch = 6\n"))
    run_shell("mount -o remount,ro north-0")
    cluster.start_gateway(0, should_wait=False)
    if not poll_until(lambda: read_endpoint(7510, "readyz") is not None and agent.has_lease(), 60):
        return True, "a damaged, read-only state directory leaves the site without leases"
    if not poll_until(lambda: read_metric("storage_failed") == 1, 60):
        return True, "the damaged, read-only state directory is not reported"
    run_shell("mount -o remount,rw north-0")
    is_repaired = has_stored_epoch(directories[:1], 2) and poll_until(
        lambda: read_metric("storage_failed") == 0, 60
    )
    return not is_repaired, f"every epoch is stored; the damaged file is repaired: {is_repaired}"


run_reproduction(reproduce_bug)
