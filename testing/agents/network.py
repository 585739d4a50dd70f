"""The network of a run. Every host is an address on the loopback device of one namespace."""

import json
import subprocess
from collections import Counter
from ipaddress import IPv4Network

# Gateways limit 127.0.0.0/8 by port, so hosts need other addresses.
ALL_HOSTS, ROBOT_HOSTS = IPv4Network("10.20.0.0/15"), IPv4Network("10.21.0.0/16")
SERVER_HOST, NAT_HOST = "10.20.0.1", "10.20.0.2"
GATEWAY_ADDRESSES = [(SERVER_HOST, 7500), (SERVER_HOST, 7501)]
# The values of the emulator's `warehouse` preset.
FRAME_OVERHEAD_US, QUEUE_MS = 100, 250
ETHERNET_HEADER_BYTES, FRAME_BYTES_MAX = 14, 1514


def run_tool(command_line: str, script: str | None = None) -> str:
    return subprocess.check_output(command_line.split(), input=script, text=True)


def create_hosts() -> None:
    run_tool(f"ip address add {ALL_HOSTS} dev lo")


def translate_robot_addresses() -> None:
    """Put all robots behind `NAT_HOST`. Only the gateways can reach a translated address."""
    rule = f"ip saddr {ROBOT_HOSTS} ip daddr {SERVER_HOST} snat to {NAT_HOST} fully-random"
    add_rule("type nat hook postrouting priority srcnat", rule)


def isolate_robots() -> None:
    """Drop every packet between two robots, as an access point with client isolation does."""
    add_rule(
        "type filter hook input priority filter",
        f"ip saddr {ROBOT_HOSTS} ip daddr {ROBOT_HOSTS} drop",
    )


def add_rule(hook: str, rule: str) -> None:
    run_tool("nft --file -", f"table ip site {{ chain robots {{ {hook}; {rule}; }}; }}\n")


def compute_overhead_bytes(capacity_mbit_s: float) -> int:
    """Return the bytes that `limit_channel` charges for each frame besides its IP packet."""
    return round(FRAME_OVERHEAD_US * capacity_mbit_s / 8)


def limit_channel(capacity_mbit_s: float) -> None:
    """Pass packets from a robot and packets to a robot through one token bucket."""
    overhead_bytes = compute_overhead_bytes(capacity_mbit_s) - ETHERNET_HEADER_BYTES
    redirect = "action mirred egress redirect dev radio"
    run_tool("ip link add radio up type ifb")
    script = f"""\
qdisc add dev radio root stab overhead {overhead_bytes} tbf rate {capacity_mbit_s}mbit \
  burst {FRAME_BYTES_MAX + overhead_bytes} latency {QUEUE_MS}ms
qdisc add dev lo clsact
filter add dev lo egress protocol ip u32 match ip src {ROBOT_HOSTS} {redirect}
filter add dev lo ingress protocol ip u32 match ip dst {ROBOT_HOSTS} {redirect}
"""
    run_tool("tc -batch -", script)


def read_channel_counts() -> Counter[str]:
    """Return the `packets` and `bytes` that have passed `limit_channel`, with frame overhead."""
    queues = json.loads(run_tool("tc -json -statistics qdisc show"))
    channels = [queue for queue in queues if queue["kind"] == "tbf"]
    return Counter({key: queue[key] for queue in channels for key in ("packets", "bytes")})
