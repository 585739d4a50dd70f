"""A cluster whose last replica is in its own network namespace, behind a rate-limited router.

`run` creates the namespaces, and their end removes every process.
"""

import json
import os
import secrets
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SLOW_REPLICA = "replica-6"
SLOW_PREFIX = "nsenter --net=/run/netns/slow"
ADD_ROUTER_RULE = "ip netns exec router nft add rule ip test forward"
MAIN_HOST, SLOW_HOST = "10.21.0.2", "10.21.1.2"
GATEWAY_ADDRESS = f"{MAIN_HOST}:7500"


def run_script(script: str) -> str:
    """Runs `script` in a shell that stops at the first error, and returns its output."""
    return subprocess.check_output(["sh", "-ec", script], text=True)


def wait_until(description: str, is_met: Callable[[], bool], timeout_s: float = 120) -> float:
    """Returns the seconds until `is_met` holds."""
    start_time = time.monotonic()
    while not is_met():
        if time.monotonic() > start_time + timeout_s:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.05)
    return time.monotonic() - start_time


def check_limit(name: str, value: float, minimum: float = 0, maximum: float = float("inf")) -> bool:
    """Prints `value`, and returns whether it is within its limits."""
    is_met = minimum <= value <= maximum
    print(f"{name}: {value:.2f}" + ("" if is_met else f", expected {minimum} to {maximum}: FAILED"))
    return is_met


def limit_link(rate_mbit_s: int, queue_ms: int) -> None:
    """Limits both directions of the slow replica's link."""
    burst_kb = max(min(32, 2 * rate_mbit_s), rate_mbit_s)
    for device in ("to-main", "to-slow"):
        run_script(
            f"tc -n router qdisc replace dev {device} root"
            f" tbf rate {rate_mbit_s}mbit burst {burst_kb}kb latency {queue_ms}ms"
        )


def count_received_bytes() -> int:
    """Returns the bytes, with all headers, that the link has carried to the slow replica."""
    return int(json.loads(run_script("tc -n router -s -j qdisc show dev to-slow"))[0]["bytes"])


def write_toml(path: str, **values: object) -> None:
    """Writes a flat table of strings, numbers and lists, which TOML spells as JSON does."""
    Path(path).write_text(
        "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
    )


def write_inventory(site: str, robot_count: int) -> str:
    """Writes a CSV file of the robots `SITE-0` and up, and returns its path."""
    rows = (f"{site}-{index},{site},dock,{secrets.token_hex(32)}\n" for index in range(robot_count))
    Path(f"{site}.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
    return f"{site}.csv"


class Cluster:
    """Seven replicas, and a gateway and an agent of the site `north`, in the current directory."""

    def __init__(self, binary: Path, has_slow_replica: bool) -> None:
        self.binary = binary
        self.has_slow_replica = has_slow_replica
        addresses = [f"{MAIN_HOST}:{7400 + index}" for index in range(7)]
        if has_slow_replica:
            addresses[6] = f"{SLOW_HOST}:7400"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        names = [f"replica-{index}" for index in range(7)]
        for name in names:
            self.run_command(f"keygen replica --out-dir {name}")
        self.run_command("keygen operator --out-dir .")
        public_keys = " ".join(f"{name}/replica.pub" for name in names)
        self.run_command(
            f"init cluster --replica {public_keys} --admin admin=operator.pub --out-dir ."
        )
        common = {
            "replica_addresses": addresses,
            "trust_bundle_file": os.path.abspath("trust-bundle.toml"),
        }
        write_toml("operator.toml", key_file="operator.key", **common)
        write_toml(
            "gateway.toml",
            site="north",
            listen_address=GATEWAY_ADDRESS,
            key_file="gateway.key",
            **common,
        )
        for index, name in enumerate(names):
            write_toml(
                f"{name}.toml",
                id=index,
                listen_address="0.0.0.0:" + addresses[index].split(":")[1],
                data_directory=f"{name}/data",
                identity_key_file=f"{name}/identity.key",
                attestation_key_file=f"{name}/attestation.key",
                **common,
            )
            self.run_command(f"init replica --config {name}.toml --genesis genesis.bin")
            self.start_node(name)
        for site in ("north", "south"):
            self.run_command(f"site create {site} --zone dock", timeout_s=60)

    def enrol_site(self) -> None:
        """Registers the keys of the gateway and the agent."""
        self.run_command("keygen gateway --site north --name gateway --out-dir .")
        self.run_command("gateway-key add gateway.pub --yes")
        record = json.loads(
            self.run_command(
                "agent init robot --dir agent --site north --output json"
                f" --trust-bundle trust-bundle.toml --gateway {GATEWAY_ADDRESS}"
            )
        )
        Path("agent.csv").write_text(
            f"id,site,zones,key_hash\nrobot,north,dock,{record['key_hash']}\n"
        )
        self.run_command("robot import agent.csv --yes")

    def run_command(self, arguments: str, timeout_s: int | None = None) -> str:
        """Runs the operator's command line, by default with its default timeout."""
        environment = {**os.environ, "QLEASE_CONFIG": "operator.toml"}
        if timeout_s:
            environment["QLEASE_TIMEOUT"] = str(timeout_s)
        result = subprocess.run(
            [self.binary, *arguments.split()], env=environment, capture_output=True, text=True
        )
        if result.returncode != 0:
            raise RuntimeError(f"`{arguments}` exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_node(self, name: str) -> None:
        """Starts `agent`, `gateway`, `slow-gateway[-INDEX]` or `replica-INDEX` with a new log."""
        arguments = f"{'gateway' if 'gateway' in name else 'replica'} --config {name}.toml"
        if name == "agent":
            arguments = "agent run --config agent/agent.toml"
        is_slow = name.startswith("slow-") or (name == SLOW_REPLICA and self.has_slow_replica)
        prefix = SLOW_PREFIX.split() if is_slow else []
        with open(f"{name}.log", "w") as log:
            self.processes[name] = subprocess.Popen(
                [*prefix, self.binary, *arguments.split()], stdout=log, stderr=log
            )

    def kill_node(self, name: str) -> None:
        """Ends the process of `name` without a shutdown."""
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def erase_slow_replica(self) -> None:
        """Kills the slow replica and deletes its data directory."""
        self.kill_node(SLOW_REPLICA)
        shutil.rmtree(f"{SLOW_REPLICA}/data")

    def read_agent_status(self) -> dict[str, Any]:
        """Returns the agent's status, which is empty while the agent starts."""
        command = [
            str(self.binary),
            *["agent", "status", "--config", "agent/agent.toml", "--output", "json"],
        ]
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout or "{}"))

    def wait_for_lease(self) -> float:
        """Returns the seconds until the agent permits full speed."""
        return wait_until(
            "lease", lambda: self.read_agent_status().get("motion", {}).get("mode") == "normal"
        )
