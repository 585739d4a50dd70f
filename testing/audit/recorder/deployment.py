"""Keys and configuration files of the cluster under test, made as docs/deployment.md says."""

import json
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

REPLICAS = [f"replica-{index}" for index in range(7)]
# The sites of the reference workload: robot count and zone count.
SITES = {
    "north": (1400, 40),
    "south": (1000, 30),
    "east": (700, 24),
    "west": (500, 16),
    "harbour": (300, 12),
    "airport": (100, 6),
}
GATEWAYS = [f"{site}-gateway-{index}" for site in SITES for index in range(2)]
NODES = [*REPLICAS, *GATEWAYS, "operator"]
# The audited robots share the largest site, and its gateways, with simulated ones.
HOME_SITE, OTHER_SITE = "north", "south"
FIRST_FLEET_PORT, FIRST_SERVER_PORT, FIRST_PROXY_PORT = 3000, 7400, 7600
# Periods at the start, in seconds, in which the only faults are those of two replicas (P5).
LATENCY_WINDOWS = {"two_byzantine_replicas": (0, 10), "two_paused": (10, 16)}


@dataclass(frozen=True)
class Deployment:
    """`server_hosts` has seven replica hosts and two gateway hosts, or is empty for a local run."""

    directory: Path
    seed: int
    is_small: bool
    client_host: str
    server_hosts: list[str]
    duration_s: int

    def get_address(self, server: str) -> tuple[str, int]:
        index = NODES.index(server)
        host_index = index if server in REPLICAS else len(REPLICAS) + GATEWAYS.index(server) % 2
        host = self.server_hosts[host_index] if self.server_hosts else self.client_host
        return host, FIRST_SERVER_PORT + index

    def get_link_address(self, source: str, replica: str) -> tuple[str, int]:
        """Return the address at which `source` reaches `replica`: a proxy in a local run."""
        if self.server_hosts:
            return self.get_address(replica)
        link_index = NODES.index(source) * len(REPLICAS) + REPLICAS.index(replica)
        return self.client_host, FIRST_PROXY_PORT + link_index

    def get_config_path(self, name: str) -> Path:
        return self.directory / name / "config.toml"


def run_qlease(*arguments: str | Path) -> str:
    """Return the output of a set-up command, which must succeed."""
    result = subprocess.run(["qlease", *arguments], capture_output=True, text=True, timeout=180)
    if result.returncode:
        raise RuntimeError(f"qlease {arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def format_address(address: tuple[str, int]) -> str:
    return f"{address[0]}:{address[1]}"


def write_config(deployment: Deployment, name: str, settings: dict[str, object]) -> None:
    source = name if name in NODES else "operator"
    if source != "operator":
        host, port = deployment.get_address(name)
        settings["listen_address"] = f"{'0.0.0.0' if deployment.server_hosts else host}:{port}"
    routes = [deployment.get_link_address(source, replica) for replica in REPLICAS]
    write_settings(deployment.get_config_path(name), settings, routes)


def write_settings(path: Path, settings: dict[str, object], routes: list[tuple[str, int]]) -> None:
    """Write the configuration of a node that reaches the replicas at `routes`."""
    settings["trust_bundle_file"] = "../trust-bundle.toml"
    settings["replica_addresses"] = [format_address(route) for route in routes]
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))


def write_scenario(deployment: Deployment) -> None:
    divisor = 40 if deployment.is_small else 1
    sites = ", ".join(
        f'{{ name = "{name}", robot_count = {robot_count // divisor}, zone_count = {zone_count} }}'
        for name, (robot_count, zone_count) in SITES.items()
    )
    windows = ", ".join(
        f'{{ name = "{name}", from_s = {from_s}, to_s = {to_s} }}'
        for name, (from_s, to_s) in LATENCY_WINDOWS.items()
    )
    (deployment.directory / "scenario.toml").write_text(f"""\
seed = {deployment.seed}
duration_s = {deployment.duration_s}
network = "warehouse"
sites = [{sites}]
windows = [{windows}]
clocks = {{ robot_offset_ms = [-250, 250] }}

[decisions]
rate_per_minute = 50
bursts = [{{ at_s = 35, duration_s = 5, count = {500 // divisor}, site = "{HOME_SITE}" }}]
""")
    shard = f"{deployment.client_host}:{FIRST_FLEET_PORT}\n"
    (deployment.directory / "shards.txt").write_text(shard)


def create_deployment(deployment: Deployment) -> None:
    """Create `deployment.directory`, with one subdirectory for each server and operator."""
    directory = deployment.directory
    directory.mkdir(parents=True)
    for operator in ("auditor", "fleet", "viewer"):
        run_qlease("keygen", "operator", "--out-dir", directory / operator)
        gateways = {
            f"gateways.{site}": [
                format_address(deployment.get_address(name)) for name in GATEWAYS if site in name
            ]
            for site in SITES
        }
        write_config(deployment, operator, {"key_file": "operator.key", **gateways})
    # The console resends the removals that are saved beside its key file. Only overlapping
    # revocations share that file, so that any other unsent decision must never commit.
    shutil.copytree(directory / "auditor", directory / "console")
    for gateway in GATEWAYS:
        site = gateway.split("-")[0]
        names = ["--site", site, "--name", gateway]
        run_qlease("keygen", "gateway", *names, "--out-dir", directory / gateway)
        write_config(deployment, gateway, {"site": site, "key_file": "gateway.key"})
    for index, replica in enumerate(REPLICAS):
        run_qlease("keygen", "replica", "--out-dir", directory / replica)
        keys = {f"{kind}_key_file": f"{kind}.key" for kind in ("identity", "attestation")}
        write_config(deployment, replica, {"id": index, "data_directory": "data", **keys})
    public_keys = [directory / replica / "replica.pub" for replica in REPLICAS]
    admins = [f"--admin={name}={directory / name}/operator.pub" for name in ("auditor", "fleet")]
    gateway_keys = [directory / gateway / "gateway.pub" for gateway in GATEWAYS]
    key_options: list[str | Path] = ["--replica", *public_keys, "--gateway", *gateway_keys]
    run_qlease("init", "cluster", "--out-dir", directory, *admins, *key_options)
    for replica in REPLICAS:
        config = deployment.get_config_path(replica)
        run_qlease("init", "replica", "--config", config, "--genesis", directory / "genesis.bin")
    write_scenario(deployment)
