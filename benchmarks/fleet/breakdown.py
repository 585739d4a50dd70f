#!/usr/bin/env python3
"""Run a case of cases.toml, and print its airtime by the kind of frame and item."""

import argparse
import json
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

from cases import REPOSITORY, Report, resolve_case, run_case


def print_window(log_path: Path, period_s: tuple[float, float], report: Report) -> None:
    """Print the frames of `period_s`, whose figures are in `report`, for each robot-second."""
    frame_counts: Counter[str] = Counter()
    airtimes_us: Counter[str] = Counter()
    part_sizes: Counter[tuple[str, str]] = Counter()
    with log_path.open() as lines:
        for frame in map(json.loads, lines):
            if period_s[0] <= frame["time_s"] < period_s[1] and frame["own_airtime_us"]:
                kind, parts = frame["kind"], frame["parts"]
                if kind in ("Push", "ExtraSync"):
                    kind += " with a notice" if "notice" in parts else ""
                frame_counts[kind] += 1
                airtimes_us[kind] += frame["own_airtime_us"]
                parts["rest"] = frame["size"] - sum(parts.values())
                part_sizes.update({(kind, name): size for name, size in parts.items()})
    robot_time_s = frame_counts.total() / report["radio_frames_per_robot_s"]
    print("| Kind | Frames/s | us/s | Bytes/s |\n|---|--:|--:|---|")
    for kind, airtime_us in airtimes_us.most_common():
        sizes = ", ".join(
            f"{name} {size / robot_time_s:.0f}"
            for (owner, name), size in part_sizes.most_common()
            if owner == kind and size >= robot_time_s
        )
        frame_rate = frame_counts[kind] / robot_time_s
        print(f"| {kind} | {frame_rate:.3f} | {airtime_us / robot_time_s:.1f} | {sizes} |")
    totals = (frame_counts.total() / robot_time_s, airtimes_us.total() / robot_time_s)
    print("| Total | {:.3f} | {:.1f} | |".format(*totals))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", help="names joined by +")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", type=Path, default=Path("target/release/qlease-chaos"))
    parser.add_argument("--log-file", type=Path, help="keeps the frames, as JSON Lines")
    arguments = parser.parse_args()
    case = resolve_case(arguments.case)
    scenario = tomllib.loads((REPOSITORY / "scenarios" / case.scenario_file).read_text())
    with tempfile.TemporaryDirectory() as directory:
        log_path = arguments.log_file or Path(directory, "frames.jsonl")
        case.overrides.append(f"fleet.frame_log_file = {json.dumps(str(log_path))}")
        report = run_case(case, arguments.seed, arguments.program, Path(directory))
        for window in scenario.get("windows", []):
            figures = report["windows"][window["name"]]
            print(f"\n{window['name']}: limited_percent={figures['limited_percent']:.3g}\n")
            print_window(log_path, (window["from_s"], window["to_s"]), figures)


if __name__ == "__main__":
    main()
