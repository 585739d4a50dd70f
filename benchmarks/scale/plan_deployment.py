#!/usr/bin/env python3
"""Write the keys and configuration files of a test cluster for a distributed run.

Every server has default settings. All private keys end up in one directory, so this is for tests
only. docs/deployment.md describes a deployment in which each host keeps its own.
"""

import argparse
import json
import math
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from pathlib import Path

REPLICA_PORT = 7000
REPLICA_MONITORING_PORT = 7001
FIRST_GATEWAY_PORT = 1100
FIRST_ROBOT_PORT = 2000
# Shards end at access points, so one can have up to 60 robots more than the mean.
SHARD_SIZE_MARGIN = 100


def write_toml(path: Path, values: dict[str, object]) -> None:
    """Write `values`, which are numbers, strings and lists of strings, under dotted keys."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))


def create_keys(
    program: str, directory: Path, replica_hosts: list[str], gateway_hosts: dict[str, list[str]]
) -> None:
    def run_qlease(*arguments: str | Path) -> None:
        subprocess.run([program, *arguments], check=True, stdout=subprocess.DEVNULL)

    run_qlease("keygen", "operator", "--out-dir", directory)
    for host in replica_hosts:
        run_qlease("keygen", "replica", "--out-dir", directory / host)
    public_files = [directory / host / "replica.pub" for host in replica_hosts]
    options = [f"--admin=admin={directory / 'operator.pub'}"]

    def create_gateway_key(site: str, index: int, host: str) -> str:
        keys = directory / host / f"gateway-{site}-{index}"
        run_qlease("keygen", "gateway", "--site", site, "--name", str(index), "--out-dir", keys)
        return f"--gateway={keys / 'gateway.pub'}"

    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(create_gateway_key, site, index, host)
            for site, hosts in gateway_hosts.items()
            for index, host in enumerate(hosts)
        ]
    options += [future.result() for future in futures]
    run_qlease("init", "cluster", "--out-dir", directory, *options, "--replica", *public_files)


def place_gateways(
    site_sizes: dict[str, int], fleet_hosts: list[str], gateway_count_min: int
) -> dict[str, list[str]]:
    """Return each site's gateway hosts: every host that runs some of the site's robots."""
    hosts_per_robot = Fraction(len(fleet_hosts), sum(site_sizes.values()))
    start = Fraction()
    placement = {}
    for name, size in site_sizes.items():
        end = start + size * hosts_per_robot
        hosts = list(dict.fromkeys(fleet_hosts[math.floor(start) : math.ceil(end)]))
        placement[name] = hosts + hosts[:1] * (gateway_count_min - len(hosts))
        start = end
    return placement


def write_configs(
    directory: Path, replica_hosts: list[str], gateway_hosts: dict[str, list[str]]
) -> None:
    common: dict[str, object] = {
        "replica_addresses": [f"{host}:{REPLICA_PORT}" for host in replica_hosts],
        "trust_bundle_file": "../trust-bundle.toml",
    }
    for index, host in enumerate(replica_hosts):
        replica = {
            "id": index,
            "listen_address": f"0.0.0.0:{REPLICA_PORT}",
            "monitoring_address": f"127.0.0.1:{REPLICA_MONITORING_PORT}",
            "data_directory": "data",
            "identity_key_file": "identity.key",
            "attestation_key_file": "attestation.key",
        }
        write_toml(directory / host / f"replica-{index}.toml", common | replica)
    operator = common | {"trust_bundle_file": "trust-bundle.toml", "key_file": "operator.key"}
    next_ports: dict[str, int] = {}
    for site, hosts in gateway_hosts.items():
        addresses = []
        for index, host in enumerate(hosts):
            port = next_ports.get(host, FIRST_GATEWAY_PORT)
            next_ports[host] = port + 1
            gateway = {
                "site": site,
                "listen_address": f"0.0.0.0:{port}",
                "key_file": f"gateway-{site}-{index}/gateway.key",
            }
            write_toml(directory / host / f"gateway-{site}-{index}.toml", common | gateway)
            addresses.append(f"{host}:{port}")
        operator[f'gateways."{site}"'] = addresses
    write_toml(directory / "operator.toml", operator)


def write_shards(directory: Path, fleet_hosts: list[str], robot_count: int) -> None:
    port_count = robot_count // len(fleet_hosts) + SHARD_SIZE_MARGIN
    lines = (
        f"{host}:{FIRST_ROBOT_PORT + port_count * fleet_hosts[:index].count(host)}\n"
        for index, host in enumerate(fleet_hosts)
    )
    (directory / "shards.txt").write_text("".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--out-dir", type=Path, required=True)
    parser.add_argument("--replica-hosts", nargs="+", required=True)
    parser.add_argument(
        "--fleet-hosts",
        nargs="+",
        required=True,
        help="the host of each shard; gateways run there too",
    )
    parser.add_argument("--gateways-per-site", type=int, default=2, help="the least number")
    parser.add_argument("--qlease", default="qlease", help="path of the qlease executable")
    arguments = parser.parse_args()
    sites = tomllib.loads(arguments.scenario.read_text())["sites"]
    site_sizes = {site["name"]: site["robot_count"] for site in sites}
    arguments.out_dir.mkdir(parents=True)
    gateway_hosts = place_gateways(site_sizes, arguments.fleet_hosts, arguments.gateways_per_site)
    create_keys(arguments.qlease, arguments.out_dir, arguments.replica_hosts, gateway_hosts)
    write_configs(arguments.out_dir, arguments.replica_hosts, gateway_hosts)
    write_shards(arguments.out_dir, arguments.fleet_hosts, sum(site_sizes.values()))


if __name__ == "__main__":
    main()
