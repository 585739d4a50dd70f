"""Adds gateways, agents and readers of robot modes to the cluster of `submission_harness`."""

import collections
import json
import re
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "submission"))
from submission_harness import (
    CONFIG,
    OPENER,
    QLEASE,
    call_api,
    format_addresses,
    run_qlease,
    start_qlease,
    wait_until,
)
from submission_harness import IS_CONTROL as IS_CONTROL
from submission_harness import mount_points as mount_points
from submission_harness import run_scenario as run_scenario
from submission_harness import start_console as start_console

# A robot counts as silent after 35 s without a report, and gateways poll each other every 5 s.
OBSERVATION_DURATION_S = 55


def stop_processes(processes):
    for process in processes:
        process.kill()
        process.wait()


def configure_gateways(**addresses_by_site):
    """Replaces the table [gateways] of the operator's configuration."""
    table = "".join(
        f"{site} = {json.dumps(addresses)}\n" for site, addresses in addresses_by_site.items()
    )
    Path(CONFIG).write_text(
        Path(CONFIG).read_text().partition("[gateways]")[0] + "[gateways]\n" + table
    )


def publish_gateways(*addresses, site="north", check=True):
    return run_qlease(
        f"site set-gateways {site} {' '.join(addresses)} --yes --timeout 40", check=check
    )


class Gateway:
    """Registers and starts a gateway at 127.0.0.(index + 1):7500."""

    def __init__(self, index, site="north", first_replica_port=7400, program=QLEASE):
        name = f"{site}-{index}"
        self.address, self.monitoring_address = (
            f"127.0.0.{index + 1}:7500",
            f"127.0.0.1:{7510 + index}",
        )
        self.config_file = f"{name}.toml"
        run_qlease(f"keygen gateway --site {site} --name {name} --out-dir {name}")
        run_qlease(f"gateway-key add {name}/gateway.pub --yes --timeout 40")
        Path(self.config_file).write_text(
            f'site = "{site}"\nlisten_address = "{self.address}"\nmonitoring_address = "{self.monitoring_address}"\n'
            f"replica_addresses = {format_addresses(first_replica_port)}\n"
            f'trust_bundle_file = "cluster/trust-bundle.toml"\nkey_file = "{name}/gateway.key"\n'
        )
        self.process = start_qlease(f"gateway --config {self.config_file}", program=program)
        assert wait_until(lambda: self.open_endpoint("readyz")), f"gateway {name} is not ready"

    def open_endpoint(self, path):
        return OPENER.open(f"http://{self.monitoring_address}/{path}", timeout=5)

    def count_modes(self):
        counts = collections.Counter()
        for mode, count in re.findall(
            r'(?m)^qlease_gateway_robots\{.*mode="(\w+)".*\} (\d+)',
            self.open_endpoint("metrics").read().decode(),
        ):
            counts[mode] += int(count)
        return dict(+counts)


class Agent:
    """Sends a join request with the file `token`."""

    def __init__(self, robot_id, check=True):
        self.robot_id, self.config_file = robot_id, f"{robot_id}/agent.toml"
        self.join_result = run_qlease(
            f"agent join {robot_id} --token-file token --dir {robot_id}", check=check
        )

    def start_process(self):
        self.process = start_qlease(f"agent run --config {self.config_file}")
        assert wait_until(self.get_motion), f"agent {self.robot_id} does not answer"

    def get_motion(self):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(5)
            connection.connect(f"{self.robot_id}/agent.sock")
            connection.sendall(b'{"method":"get_motion"}\n')
            with connection.makefile() as stream:
                stream.readline()
                return json.loads(stream.readline())

    def has_lease(self):
        return self.get_motion()["mode"] == "normal"


def create_token():
    run_qlease("robot join-token create --site north --zone dock --out token --yes")


def start_agents(agent_count):
    """Retires amr-1, which has no agent, so that every active robot runs."""
    run_qlease("robot retire amr-1 --reason unused --yes")
    create_token()
    agents = [Agent(f"robot-{index}") for index in range(agent_count)]
    for agent in agents:
        agent.start_process()
    run_qlease("robot approve --token-file token --yes")
    assert wait_until(lambda: all(agent.has_lease() for agent in agents)), "an agent has no lease"
    return agents


def count_reasons(agents, duration_s):
    """Samples each agent's reason for conservative mode at 10 Hz."""
    counts, deadline = collections.Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        counts.update(agent.get_motion()["reason"] for agent in agents)
        time.sleep(0.1)
    return counts


def count_console_modes():
    status, overview = call_api("/overview")
    assert status == 200, overview
    modes = next(site["modes"] for site in overview["sites"] if site["name"] == "north")
    return {mode: count for mode, count in modes.items() if count}


def measure_silent_counts(agents, readers_by_name, duration_s=OBSERVATION_DURATION_S):
    """Returns the largest number of silent robots that each reader gives within duration_s."""
    maximums, deadline = dict.fromkeys(readers_by_name, 0), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        assert wait_until(lambda: all(agent.has_lease() for agent in agents), 10), (
            "an agent has had no lease for 10 s"
        )
        for name, count_modes in readers_by_name.items():
            maximums[name] = max(maximums[name], count_modes().get("silent", 0))
        time.sleep(1)
    return maximums


def run_doctor(config_file):
    """Returns the exit code and the list of checks."""
    result = run_qlease(f"doctor {config_file} --output json", check=False)
    checks = json.loads(result.stdout)
    return result.returncode, checks


def list_port_failures(checks):
    return [
        check["name"]
        for check in checks
        if check["name"].startswith(("TCP", "UDP")) and check["result"] not in ("ok", "warning")
    ]
