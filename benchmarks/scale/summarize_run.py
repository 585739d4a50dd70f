#!/usr/bin/env python3
"""Print where the time of a distributed run went, as Markdown tables."""

import argparse
import gzip
import json
import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Counters = dict[str, float]

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# The indexes of counters in the lines of /proc/net/snmp and /proc/net/netstat.
NETWORK_COUNTERS = {
    "Ip:": {"sent_packets": 10},
    "Tcp:": {"retransmissions": 12},
    "Udp:": {"dropped_datagrams": 3},
    "IpExt:": {"sent_bytes": 8},
}
SITE_FIGURES = [
    "renewal_p50_ms",
    "renewal_p99_ms",
    "degraded_percent",
    "trust_after_submit_p99_ms",
    "decision_ack_p99_ms",
    "generator_late_percent",
]
STOLEN_PERCENT_LIMITS = [5, 15, 30, 100]
REPLICA_COUNTERS = {
    "Blocks/s": "qlease_replica_height",
    "Ledger busy": 'qlease_replica_busy_seconds_total{thread="ledger"}',
    "Attester busy": 'qlease_replica_busy_seconds_total{thread="attester"}',
}


def read_samples(path: Path) -> list[Counters]:
    samples: list[Counters] = []
    for line in gzip.decompress(path.read_bytes()).decode().splitlines():
        fields = line.split()
        if fields[0] == "time":
            samples.append({})
        if fields[0] == "cpu":
            samples[-1].update(zip(CPU_STATES, map(float, fields[1:]), strict=False))
        elif indexes := NETWORK_COUNTERS.get(fields[0]):
            samples[-1].update({name: float(fields[index]) for name, index in indexes.items()})
        else:
            samples[-1][" ".join(fields[:-1])] = float(fields[-1])
    return samples


def compute_rates(samples: list[Counters], start: float, end: float) -> Counters:
    """Return each counter's increase a second between the Unix times `start` and `end`."""
    first, last = (min(samples, key=lambda row: abs(row["time"] - time)) for time in (start, end))
    duration_s = last["time"] - first["time"]
    return {name: (last[name] - first[name]) / duration_s for name in first.keys() & last.keys()}


def describe_host(rates: Counters) -> Counters:
    def sum_percent(*states: str) -> float:
        total = sum(rates[state] for state in CPU_STATES)
        return 100 * sum(rates[state] for state in states) / total

    return {
        "Computing, %": sum_percent("user", "nice"),
        "Kernel, %": sum_percent("system", "irq", "softirq"),
        "Disk, %": sum_percent("iowait"),
        "Stolen, %": sum_percent("steal"),
        "Idle, %": sum_percent("idle"),
        "Sent packets/s": rates["sent_packets"],
        "Sent MB/s": rates["sent_bytes"] / 1e6,
        "Retransmissions/s": rates["retransmissions"],
        "Dropped datagrams/s": rates["dropped_datagrams"],
    } | {title: rates[name] for title, name in REPLICA_COUNTERS.items() if name in rates}


def format_number(value: float) -> str:
    if value > 1e300:
        return "infinite"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_distribution(values: dict[str, float]) -> list[str]:
    """Return the median, the 90th percentile, the maximum and the maximum's name."""
    names = sorted(values, key=values.__getitem__)
    ranks = (math.ceil(share * len(names)) - 1 for share in (0.5, 0.9, 1))
    return [*(format_number(values[names[rank]]) for rank in ranks), names[-1]]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(cells)} |")
    print()


def print_sites(report: dict[str, Any]) -> None:
    periods = [(name, window, SITE_FIGURES) for name, window in report["windows"].items()]
    rows = []
    for name, period, keys in [*periods, ("all", report, ["recovery_ms"])]:
        sites = {name: site for name, site in period["sites"].items() if site["renewal_count"]}
        for key in keys:
            values = {name: site[key] for name, site in sites.items()}
            rows.append([name, key, format_number(period[key]), *format_distribution(values)])
    print_table(["Window", "Figure", "Fleet", "Half of the sites", "90%", "Last", "Site"], rows)


def print_hosts(
    role: str, hosts: dict[str, list[Counters]], windows: list[dict[str, Any]], start: float
) -> None:
    rows = []
    for window in windows:
        period = (start + window["from_s"], start + window["to_s"])
        usage = {name: describe_host(compute_rates(hosts[name], *period)) for name in hosts}
        for key in next(iter(usage.values())):
            values = {name: figures[key] for name, figures in usage.items() if key in figures}
            rows.append([window["name"], key, *format_distribution(values)])
    print_table(["Window", f"{role} hosts", "Half", "90%", "Most", "Host"], rows)


def print_sites_by_stolen_time(
    report: dict[str, Any], shards: list[list[Counters]], start: float
) -> None:
    """Group the sites by the CPU time that other tenants took from the worst of their hosts."""
    period = (start, start + report["duration_s"])
    stolen = [describe_host(compute_rates(samples, *period))["Stolen, %"] for samples in shards]
    sites = report["scenario"]["sites"]
    shards_per_robot = len(shards) / sum(site["robot_count"] for site in sites)
    groups: dict[int, list[str]] = {limit: [] for limit in STOLEN_PERCENT_LIMITS}
    end = 0
    for site in sites:
        first, end = end, end + site["robot_count"]
        worst = max(stolen[int(first * shards_per_robot) : int((end - 1) * shards_per_robot) + 1])
        groups[min(limit for limit in groups if worst <= limit)].append(site["name"])
    figures = [(name, window, "renewal_p99_ms") for name, window in report["windows"].items()]
    rows = []
    for window_name, window, key in [*figures, ("all", report, "recovery_ms")]:
        for limit, names in groups.items():
            if values := {name: window["sites"][name][key] for name in names}:
                rows.append(
                    [window_name, key, str(limit), str(len(names)), *format_distribution(values)]
                )
    print_table(
        ["Window", "Figure", "Stolen up to, %", "Sites", "Half", "90%", "Last", "Site"], rows
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the report of `qlease sim merge`")
    parser.add_argument("start", type=float, help="the run's --start-at")
    parser.add_argument("directories", type=Path, nargs="+", help="each host's output directory")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    print_sites(report)
    for role, pattern in [("Replica", "pauses.log"), ("Fleet", "shard-*.part")]:
        directories = [path for path in arguments.directories if any(path.glob(pattern))]
        hosts = {path.name: read_samples(path / "samples.gz") for path in directories}
        print_hosts(role, hosts, report["scenario"]["windows"], arguments.start)
    parts = [part for path in arguments.directories for part in path.glob("shard-*.part")]
    parts.sort(key=lambda part: int(part.stem.removeprefix("shard-")))
    shards = [read_samples(part.with_name("samples.gz")) for part in parts]
    print_sites_by_stolen_time(report, shards, arguments.start)


if __name__ == "__main__":
    main()
