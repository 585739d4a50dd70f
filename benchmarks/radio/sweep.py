#!/usr/bin/env python3
"""Vary each radio parameter in virtual time, and plot where the fleet leaves full speed."""

import argparse
import csv
import json
import os
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import matplotlib
from matplotlib.figure import Figure

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios/field"
# Degraded time is plotted on a logarithmic scale above this value.
LINEAR_PERCENT_MAX = 0.01
COLUMN_COUNT = 3


def resize_fleet(robot_count: int) -> list[str]:
    """Return the settings for `robot_count` robots, of which 30% are revoked in 5 s."""
    return [
        f'sites=[{{name="a",robot_count={robot_count},zone_count=20}}]',
        f"decisions.bursts=[{{at_s=12,duration_s=5,count={robot_count * 3 // 10}}}]",
    ]


def vary_key(key: str, robot_count: int, *settings: str) -> Callable[[int], list[str]]:
    return lambda value: [*resize_fleet(robot_count), f"{key}={value}", *settings]


def vary_density(suite: str) -> Callable[[int], list[str]]:
    key = "network.radio.robots_per_access_point"
    return lambda count: vary_key(key, 2 * count, f'cluster.suite="{suite}"')(count)


@dataclass(frozen=True)
class Sweep:
    label: str
    scenario: str
    create_settings: Callable[[int], list[str]]
    values: list[int]


CAPACITY, GAP = "network.radio.capacity_mbit_s", "network.radio.roaming_gap_max_ms"
GAPS_MS = [250, 500, 1000, 1500, 2000, 3000]
SWEEPS = {
    "density": Sweep(
        "Robots per access point",
        "dense",
        vary_density("ml-dsa-44+fn-dsa-512"),
        [250, 400, 500, 600, 800],
    ),
    "density-ml-dsa": Sweep(
        "Robots per access point, ML-DSA alone",
        "dense",
        vary_density("ml-dsa-44"),
        [120, 180, 250, 300, 400],
    ),
    "capacity": Sweep("Capacity, Mbit/s", "slow-radio", vary_key(CAPACITY, 240), [1, 2, 3, 4, 6]),
    "neighbours": Sweep(
        "Neighbours", "crowded", vary_key("neighbours.mean_count", 240), [10, 20, 40, 60, 80]
    ),
    "loss": Sweep(
        "Loss per hop, %",
        "lossy-radio",
        vary_key("network.radio.loss_percent", 240),
        [2, 5, 10, 15, 20, 30],
    ),
    "overhead": Sweep(
        "Frame overhead, us",
        "slow-radio",
        vary_key("network.radio.frame_overhead_us", 240, f"{CAPACITY}=50"),
        [300, 600, 1000, 1500, 2500],
    ),
    "roaming": Sweep("Longest roaming gap, ms", "roaming", vary_key(GAP, 240), GAPS_MS),
    "early-contacts": Sweep(
        "Longest roaming gap with 2 s of notice, ms", "early-contacts", vary_key(GAP, 240), GAPS_MS
    ),
    "cold-keys": Sweep(
        "Capacity without pair keys, Mbit/s",
        "cold-keys",
        vary_key(CAPACITY, 600, "decisions.bursts=[]"),
        [4, 6, 9, 12],
    ),
}


class Row(NamedTuple):
    sweep: str
    value: int
    seed: int
    window: str
    degraded_percent: float
    conservative_percent: float
    renewal_p99_ms: float
    busiest_access_point_percent: float


def run_scenario(name: str, value: int, seed: int, overrides: list[str]) -> list[Row]:
    """Return one row for each window. A safety violation raises an error."""
    sweep = SWEEPS[name]
    settings = ["virtual_time=true", f"seed={seed}", *sweep.create_settings(value), *overrides]
    with tempfile.NamedTemporaryFile() as report:
        command = ["qlease-chaos", "run", str(SCENARIO_DIRECTORY / f"{sweep.scenario}.toml")]
        command += ["--log-level=error", f"--report={report.name}"]
        subprocess.check_output([*command, *(f"--set={setting}" for setting in settings)])
        windows = json.load(report)["windows"]
    return [
        Row(name, value, seed, window, *(float(f"{figures[key]:.4g}") for key in Row._fields[4:]))
        for window, figures in windows.items()
    ]


def plot_rows(rows: list[Row], names: list[str], path: Path) -> None:
    row_count = -(-len(names) // COLUMN_COUNT)
    figure = Figure(figsize=(4 * COLUMN_COUNT, 2.8 * row_count), layout="constrained")
    figure.supylabel("Degraded robot-time, % (the line is the worst seed)")
    for index, name in enumerate(names, 1):
        axes = figure.add_subplot(row_count, COLUMN_COUNT, index)
        for window, colour in [("steady", "tab:blue"), ("burst", "tab:red")]:
            points = sorted(
                (row.value, row.degraded_percent)
                for row in rows
                if (row.sweep, row.window) == (name, window)
            )
            if points:
                axes.plot(*zip(*points, strict=True), ".", color=colour)
                axes.plot(*zip(*dict(points).items(), strict=True), color=colour, label=window)
        axes.set_yscale("symlog", linthresh=LINEAR_PERCENT_MAX)
        axes.yaxis.set_major_formatter("{x:g}")
        axes.set(xlabel=SWEEPS[name].label, ylim=(-LINEAR_PERCENT_MAX / 10, 120))
        axes.grid(alpha=0.3)
    figure.axes[0].legend()
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets radio-sweep.csv and .svg")
    parser.add_argument("--sweeps", nargs="+", choices=SWEEPS, default=list(SWEEPS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="change every scenario"
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    path = arguments.output_directory / "radio-sweep.csv"
    runs = [
        (name, value, seed, arguments.set)
        for name in arguments.sweeps
        for value in SWEEPS[name].values
        for seed in arguments.seeds
    ]
    rows: list[Row] = []
    with (
        ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor,
        path.open("w", buffering=1) as file,
    ):
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(Row._fields)
        for run_rows in executor.map(lambda run: run_scenario(*run), runs):
            writer.writerows(run_rows)
            rows += run_rows
    plot_rows(rows, arguments.sweeps, path.with_suffix(".svg"))


if __name__ == "__main__":
    main()
