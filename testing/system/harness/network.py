"""Faults of the calling thread's network namespace."""

import re
from collections.abc import Iterable

from .process import run_command

# Only gateways reach the replicas at this address, so filters on it affect only the site's uplink.
UPLINK_IP = "127.0.0.2"


def drop_packets(match: str) -> None:
    """Drops the packets that satisfy the nftables expression `match`, such as `udp dport 7500`."""
    run_command(
        "nft",
        "add table inet faults; add chain inet faults input { type filter hook input priority 0; };"
        f"add rule inet faults input {match} counter drop",
    )


def count_dropped_packets() -> int:
    """Counts the packets that the rules of `drop_packets` have dropped."""
    rules = run_command("nft list table inet faults").stdout
    return sum(map(int, re.findall(r"counter packets (\d+)", rules)))


def block_gateways(addresses: Iterable[str]) -> None:
    """Drops the robots' datagrams to the gateways at `addresses`."""
    ports = ", ".join(address.rpartition(":")[2] for address in addresses)
    drop_packets(f"udp dport {{ {ports} }}")


def remove_packet_filters() -> None:
    run_command("nft delete table inet faults")


def limit_uplink(rate_kbit_s: int, match: str = f"ip src {UPLINK_IP}") -> None:
    """Limits the traffic to all gateways, or of the u32 filter `match`. Its queue is 64 kB."""
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command(f"tc class add dev lo parent 1: classid 1:1 htb rate {rate_kbit_s}kbit")
    run_command("tc qdisc add dev lo parent 1:1 bfifo limit 64000")
    run_command(f"tc filter add dev lo parent 1: protocol ip u32 match {match} flowid 1:1")
