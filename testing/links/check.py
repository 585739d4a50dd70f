"""Checks imports, catch-up and feeds on a rate-limited link. Start it through `run`."""

import argparse
import os
import re
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from topology import (
    ADD_ROUTER_RULE,
    MAIN_HOST,
    SLOW_HOST,
    SLOW_PREFIX,
    SLOW_REPLICA,
    Cluster,
    check_limit,
    count_received_bytes,
    limit_link,
    run_script,
    wait_until,
    write_inventory,
)
from uplink import check_flood, check_rotation

ACKNOWLEDGEMENT_MAX_S = 3
BYTE_RATIO_MAX = 1.2
UTILIZATION_MIN = 0.7
EPOCH_CATCH_UP_MAX_S = 5
LABELLED_ROBOT_COUNT = 14_000
LABEL_SIZE = 240
IDLE_DURATION_S = 7


def time_command(cluster: Cluster, arguments: str) -> float:
    """Returns the seconds that a command takes."""
    start_time = time.monotonic()
    cluster.run_command(arguments)
    return time.monotonic() - start_time


def check_import(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Revokes robots during an import, while every block and lease needs the slow replica."""
    cluster.enrol_site()
    cluster.run_command(f"robot import {write_inventory('north', 500)} --yes")
    inventory = write_inventory("south", 100_000)
    cluster.kill_node("replica-4")
    cluster.kill_node("replica-5")
    cluster.start_node("gateway")
    cluster.start_node("agent")
    cluster.wait_for_lease()
    initial_slowdown_ms = cluster.read_agent_status()["slowdown_duration_ms"]
    initial_bytes = count_received_bytes()
    with ThreadPoolExecutor(max_workers=32) as executor:
        bulk_import = executor.submit(time_command, cluster, f"robot import {inventory} --yes")
        revocations = []
        for index in range(500):
            revocations.append(
                executor.submit(
                    time_command, cluster, f"robot revoke north-{index} --reason test --yes"
                )
            )
            time.sleep(0.5)
            if bulk_import.done():
                break
    slowdown_ms = cluster.read_agent_status()["slowdown_duration_ms"] - initial_slowdown_ms
    return [
        check_limit("slowdown of the robot (ms)", slowdown_ms, maximum=0),
        check_limit(
            "received bytes / CSV size",
            (count_received_bytes() - initial_bytes) / os.path.getsize(inventory),
            maximum=1.5,
        ),
        check_limit(
            "slowest revocation (s)",
            max(future.result() for future in revocations),
            maximum=ACKNOWLEDGEMENT_MAX_S,
        ),
        check_limit("import (s)", bulk_import.result()),
    ]


def check_catch_up(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Catches up by blocks, and then from an empty disk with a crash in the middle."""
    cluster.kill_node(SLOW_REPLICA)
    cluster.run_command(f"robot import {write_inventory('south', LABELLED_ROBOT_COUNT)} --yes")
    for index in range(options.label_count):
        cluster.run_command(f"robot label --site south --set note={index:0{LABEL_SIZE}} --yes", 60)
    # A lower bound: each entry's label, robot ID, version, tag and length prefixes.
    entry_size = len("note") + LABEL_SIZE + len("south-1000") + 8 + 1 + 5
    block_size = options.label_count * LABELLED_ROBOT_COUNT * entry_size
    results = []
    for name in ("blocks", "snapshot"):
        start_time, initial_bytes = time.monotonic(), count_received_bytes()
        if name == "blocks":
            cluster.start_node(SLOW_REPLICA)
            wait_for_log("replica is active")
            data_size = block_size
        else:
            data_size = install_snapshots(cluster, crash_at_bytes=initial_bytes + block_size // 2)
        duration_s = time.monotonic() - start_time
        byte_ratio = (count_received_bytes() - initial_bytes) / data_size
        utilization = data_size * 8e-6 / duration_s / options.rate_mbit_s
        results += [
            check_limit(f"{name}: duration for {data_size} bytes (s)", duration_s),
            check_limit(f"{name}: received bytes / data", byte_ratio, 1, BYTE_RATIO_MAX),
            check_limit(f"{name}: link utilization", utilization, UTILIZATION_MIN),
        ]
    return results


def install_snapshots(cluster: Cluster, crash_at_bytes: int) -> int:
    """Rebuilds the slow replica's disk, and returns the size of the state and the audit log."""
    cluster.erase_slow_replica()
    cluster.start_node(SLOW_REPLICA)
    state_size = int(wait_for_log(r"installed a snapshot scope=State byte_count=(\d+)\s"))
    wait_for_bytes(crash_at_bytes)
    cluster.kill_node(SLOW_REPLICA)
    cluster.start_node(SLOW_REPLICA)
    return state_size + int(wait_for_log(r"installed a snapshot scope=Audit byte_count=(\d+)\s"))


def wait_for_bytes(byte_count: int) -> None:
    """Waits until the slow replica has received `byte_count` bytes in total."""
    wait_until(f"{byte_count} received bytes", lambda: count_received_bytes() >= byte_count)


def wait_for_log(pattern: str) -> str:
    """Waits until the slow replica's log matches `pattern`, and returns the match or its group."""
    log = Path(f"{SLOW_REPLICA}.log")
    wait_until(f'"{pattern}"', lambda: re.search(pattern, log.read_text()) is not None)
    return str(re.findall(pattern, log.read_text())[0])


def check_epochs(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Starts an agent, a gateway and a client whose trust bundle is many epochs old."""
    cluster.enrol_site()
    shutil.copytree("agent", "initial-agent")
    limit_link(1000, options.queue_ms)
    for _ in range(options.epoch_count):
        cluster.run_command("cluster rotate-keys --yes")
    cluster.run_command("cluster export-bundle --out current-bundle.toml")
    for path in Path().glob("*newest-bundle*"):
        path.unlink()
    results = [
        check_limit(
            "old client's first read (s)",
            time_command(cluster, "site list"),
            maximum=EPOCH_CATCH_UP_MAX_S,
        )
    ]
    for bundle in ("old", "current"):
        if bundle == "current":
            shutil.copy("current-bundle.toml", "trust-bundle.toml")
        cluster.start_node("gateway")
        cluster.start_node("agent")
        name = f"old agent's first lease, new gateway with the {bundle} bundle (s)"
        results.append(check_limit(name, cluster.wait_for_lease(), maximum=EPOCH_CATCH_UP_MAX_S))
        cluster.kill_node("gateway")
        cluster.kill_node("agent")
        shutil.rmtree("agent")
        shutil.copytree("initial-agent", "agent")
    return results


def check_feeds(cluster: Cluster, options: argparse.Namespace) -> list[bool]:
    """Runs a gateway that reaches the replicas at their second address, through a small MTU."""
    cluster.enrol_site()
    cluster.kill_node(SLOW_REPLICA)
    config = Path("gateway.toml").read_text().replace(f"{MAIN_HOST}:74", "10.21.0.3:74")
    Path("slow-gateway.toml").write_text(
        config.replace(MAIN_HOST, SLOW_HOST) + 'monitoring_address = "127.0.0.1:7501"\n'
    )
    run_script(f"""
        ip address add 10.21.0.3/24 dev eth0
        ip -n router route add 10.21.0.3 dev to-main mtu lock 1420
        ip -n router route add {SLOW_HOST} dev to-slow mtu lock 1420
        ip netns exec router nft 'add table ip test
            add chain ip test output {{ type filter hook output priority 0; }}
            add chain ip test forward {{ type filter hook forward priority 0; }}
            add rule ip test output icmp type destination-unreachable drop'""")
    cluster.start_node("slow-gateway")
    wait_for_feeds("udp")
    # The gateway opens its other connections first.
    time.sleep(4)
    run_script(f"{ADD_ROUTER_RULE} tcp sport 7400-7405 tcp flags ! rst counter")
    initial_bytes = count_received_bytes()
    time.sleep(IDLE_DURATION_S)
    idle_bytes_per_s = (count_received_bytes() - initial_bytes) / IDLE_DURATION_S
    [segment_count] = re.findall(
        r"packets (\d+)", run_script("ip netns exec router nft list ruleset")
    )

    start_time, initial_bytes = time.monotonic(), count_received_bytes()
    cluster.run_command("cluster rotate-keys --yes")
    wait_until("next epoch", lambda: "qlease_gateway_epoch 1" in read_gateway_metrics())
    time.sleep(1)
    rotation_bytes = (
        count_received_bytes() - initial_bytes - idle_bytes_per_s * (time.monotonic() - start_time)
    )

    run_script(f"{ADD_ROUTER_RULE} udp sport 7400-7405 drop")
    wait_for_feeds("tcp")
    diagnosis = run_script(
        f"{SLOW_PREFIX} {cluster.binary} doctor slow-gateway.toml --timeout 10 2>&1 || true"
    )
    return [
        check_limit(
            "idle TCP segments per replica and second",
            int(segment_count) / 6 / IDLE_DURATION_S,
            maximum=1,
        ),
        # One copy of the change has 31 kB, and the six attestations 16 kB.
        check_limit("bytes for a key rotation", rotation_bytes, 30_000, 70_000),
        check_limit("doctor's warnings about UDP", diagnosis.count("no UDP probe"), 6, 6),
    ]


def read_gateway_metrics() -> str:
    """Returns the metrics of the gateway behind the link, which are empty while it starts."""
    return run_script(f"{SLOW_PREFIX} curl -s --noproxy '*' 127.0.0.1:7501/metrics || true")


def wait_for_feeds(state: str) -> None:
    """Waits until the feeds of all six running replicas are in `state`.

    A pause of 60 ms on a loaded host looks like a thin uplink, and starts a standby of a minute.
    A feed on standby is on UDP, and can return to TCP only afterwards.
    """

    def has_state() -> bool:
        metrics = read_gateway_metrics()
        counts = [metrics.count(f'state="{name}"') for name in (state, "standby")]
        return counts in ([6, 0], [5, 1])

    wait_until(f"six feeds on {state}", has_state, 30)
    if state == "tcp":
        wait_until("no standby", lambda: read_gateway_metrics().count('state="tcp"') == 6, 60 + 30)


def main() -> int:
    """Runs one check in the current directory, and returns the exit code."""
    checks = {
        "import": check_import,
        "catch-up": check_catch_up,
        "epochs": check_epochs,
        "feeds": check_feeds,
    }
    site_checks = {"rotation": check_rotation, "flood": check_flood}
    checks |= site_checks
    parser = argparse.ArgumentParser(prog="testing/links/run", description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("check", choices=checks)
    parser.add_argument("--rate-mbit-s", type=int, default=20)
    parser.add_argument("--queue-ms", type=int, default=50, help="the length of the router's queue")
    parser.add_argument("--label-count", type=int, default=10, help="for catch-up; 4 MB each")
    parser.add_argument("--epoch-count", type=int, default=300)
    parser.add_argument("--robot-count", type=int, default=600, help="behind the uplink")
    parser.add_argument("--rotation-count", type=int, default=6)
    parser.add_argument("--byzantine", metavar="BEHAVIOURS", help="for rotation and flood")
    options = parser.parse_args()
    limit_link(options.rate_mbit_s, options.queue_ms)
    cluster = Cluster(options.binary, has_slow_replica=options.check not in site_checks)
    return 0 if all(checks[options.check](cluster, options)) else 1


if __name__ == "__main__":
    sys.exit(main())
