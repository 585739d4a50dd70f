"""Runs both playbooks with another version of Ansible than the one of the test tools."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from recovery_harness import NETWORK, Fleet, run_command, run_reproduction


def recover_and_upgrade() -> tuple[bool, str]:
    fleet = Fleet(replica_count=4, host_count=5)
    fleet.enrol_robot("amr-1")
    fleet.delete_data_directories([3, 4])
    exit_codes = [fleet.run_playbook("recover.yml") for _ in range(2)]
    statuses = fleet.confirm_robots() if exit_codes == [0, 0] else {}

    # The gateway counts as one with another radio protocol, so it restarts together with the agent.
    fleet.run_client("robot", "join-token", "create", "--site=north", "--out=north.token")
    fleet.install_package(5)
    fleet.copy_to_host(5, "north.token", "/run/north.token")
    fleet.run_on_host(5, "qlease agent join amr-2 --token-file /run/north.token")
    fleet.run_on_host(5, "systemctl start qlease-agent")
    fleet.run_on_host(1, "rm /etc/ansible/facts.d/qlease_gateway.fact")
    Path("robots.ini").write_text(f"[robots]\n{NETWORK}.5\n")
    options = "-i", "robots.ini", "-e", "qlease_agent_package_file=qlease.deb"
    exit_codes.append(fleet.run_playbook("deploy.yml", *options))
    version = run_command("ansible-playbook", "--version").stdout.splitlines()[0]
    return (
        exit_codes != [0, 0, 0] or statuses != {"amr-1": "active"},
        f"with {version}, the playbooks exit with {exit_codes} and restore {statuses}",
    )


def run_with_ansible(version: str, python_version: str | None = None) -> None:
    """Install ansible-core `version` while the network is reachable, and repeat the script with it."""
    if "QLEASE_HAS_ANSIBLE" in os.environ:
        run_reproduction(recover_and_upgrade)
    with tempfile.TemporaryDirectory() as directory:
        environment = f"{directory}/environment"
        commands = [
            ["micromamba", "create", "-qy", "-p", environment, f"python={python_version}", "pip"]
            if python_version
            else [sys.executable, "-m", "venv", environment],
            [f"{environment}/bin/pip", "install", "--quiet", f"ansible-core~={version}"],
        ]
        if any(subprocess.run(command).returncode != 0 for command in commands):
            sys.exit(2)
        variables = {"QLEASE_HAS_ANSIBLE": "1", "PATH": f"{environment}/bin:{os.environ['PATH']}"}
        sys.exit(subprocess.run([sys.executable, *sys.argv], env=os.environ | variables).returncode)
