#!/usr/bin/env -S python3 -B
"""Installs a configuration 2 s before the trust bundle that it names.

The control reverses the order.
"""

import re
import shutil
import time

from client_fixture import poll_until, replace_file, run_reproduction


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    time.sleep(2)
    bundle_files = (agent.directory / "trust-bundle.toml", agent.directory / "new-bundle.toml")
    config_text = re.split(r"(?m)^\[robot\]", agent.config_file.read_text())[0].replace(
        "trust-bundle.toml", "new-bundle.toml"
    )
    if cluster.is_control:
        shutil.copy(*bundle_files)
    replace_file(agent.config_file, f"{config_text}[robot]\nconservative_speed_m_s = 0.1\n")
    time.sleep(2)
    if not cluster.is_control:
        shutil.copy(*bundle_files)
    is_reloaded = poll_until(
        lambda: agent.send_request("get_motion")["greeting"]["conservative_speed_m_s"] == 0.1,
        20,
        0.2,
    )
    speed = agent.send_request("get_motion")["greeting"]["conservative_speed_m_s"]
    return (
        not is_reloaded,
        f"both files are valid and set a conservative speed of 0.1 m/s; the agent uses {speed} m/s",
    )


run_reproduction(reproduce_bug)
