#!/usr/bin/env -S python3 -B
"""Runs `qlease-agent doctor` as root, beside an agent that cannot write its state directory.

The agent has no capabilities, as under its systemd unit. In the control, `doctor` has none either.
"""

import subprocess

from client_fixture import Cluster, SetupError, run_reproduction, wait_until

UNPRIVILEGED_PREFIX = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    agent = cluster.enrol_agent("amr-1")
    (agent.directory / "state").chmod(0o500)
    config_option = f"--config={agent.config_file}"
    cluster.start_process("amr-1", *UNPRIVILEGED_PREFIX, cluster.agent_binary, "run", config_option)
    agent.wait_for_lease()
    wait_until(lambda: agent.send_request("get_status").get("storage_error"), "storage_error")
    prefix = UNPRIVILEGED_PREFIX if cluster.is_control else ()
    command = [*prefix, str(cluster.agent_binary), "doctor", config_option]
    result = subprocess.run(command, capture_output=True, text=True)
    if not result.stdout:
        raise SetupError(f"doctor printed no checks: {result.stderr}")
    is_reported = "Permission denied" in result.stdout
    return not is_reported, f"doctor reports the agent's storage_error: {is_reported}"


run_reproduction(reproduce_bug)
