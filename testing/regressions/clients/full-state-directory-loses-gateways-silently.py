#!/usr/bin/env -S python3 -B
"""Replaces the site's gateway while the agent's state directory is full.

In the control it has space.
"""

import contextlib
import shutil
import time

from client_fixture import (
    SetupError,
    drop_packets,
    poll_until,
    run_command,
    run_reproduction,
    wait_until,
)


def reproduce_bug(cluster):
    old_gateway, new_gateway = cluster.gateways["north"][:2]
    cluster.run_qlease("site", "set-gateways", "north", old_gateway, "--yes")
    agent = cluster.enrol_agent(
        "amr-1",
        "--gateway",
        old_gateway,
        "--trust-bundle",
        cluster.directory / "cluster/trust-bundle.toml",
    )
    state_directory = agent.directory / "state"
    saved_directory = shutil.copytree(state_directory, cluster.directory / "saved-state")
    run_command("mount", "-t", "tmpfs", "-o", "size=1m,mode=0700", "tmpfs", state_directory)
    shutil.copytree(saved_directory, state_directory, dirs_exist_ok=True)
    # The gateways must have replaced the first directory, which lists new_gateway.
    time.sleep(15)
    agent.start_process()
    agent.wait_for_lease()
    wait_until((state_directory / "sites.toml").exists, "the first gateway directory")
    if new_gateway in (state_directory / "sites.toml").read_text():
        raise SetupError(f"sites.toml already lists {new_gateway}")
    if not cluster.is_control:
        with contextlib.suppress(OSError):
            (state_directory / "filler").write_bytes(bytes(2 << 20))

    cluster.run_qlease("site", "set-gateways", "north", new_gateway, "--yes")
    published_at = time.monotonic()
    wait_until(
        lambda: new_gateway in str(agent.send_request("get_status")),
        "the agent to learn the new gateway",
    )
    if error := poll_until(
        lambda: agent.send_request("get_status").get("storage_error"),
        published_at + 70 - time.monotonic(),
        0.5,
    ):
        return False, f"the status has storage_error: {error}"
    # The robot's network reaches no gateway of another site, which could supply the directory.
    for gateway in [old_gateway, *cluster.gateways["south"]]:
        drop_packets(f"udp dport {gateway.rpartition(':')[2]}")
    agent.process.terminate()
    agent.process.wait(30)
    agent.start_process()
    if poll_until(agent.has_full_speed, 15):
        return False, "the restarted agent has a lease from the new gateway"
    return (
        True,
        "no storage_error for 70 s, and no lease 15 s after a restart: "
        f"{agent.send_request('get_motion').get('reason')}",
    )


run_reproduction(reproduce_bug)
