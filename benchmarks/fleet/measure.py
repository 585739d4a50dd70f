#!/usr/bin/env python3
"""Run the cases of cases.toml and compare each run's figures with their targets.

Cases alternate, with a new seed in each round. The exit code is 1 if a run fails,
has a safety violation or misses a target.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

CASES_FILE = Path(__file__).with_name("cases.toml")
SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@dataclass
class Case:
    """A scenario with its overrides, and the upper limit of each reported key."""

    name: str
    scenario_file: str = "reference.toml"
    overrides: list[str] = field(default_factory=list)
    limits: dict[str, float] = field(default_factory=dict)


def resolve_case(name: str, definitions: dict[str, Any]) -> Case:
    """Combine the definitions that `name` joins with "+", and those that they extend."""
    case = Case(name)
    for part in name.split("+"):
        if part not in definitions:
            sys.exit(f"unknown case {part!r}, expected one of {', '.join(definitions)}")
        definition = definitions[part]
        if "extends" in definition:
            base = resolve_case(definition["extends"], definitions)
            case.overrides += base.overrides
            case.limits |= base.limits
        case.scenario_file = definition.get("scenario", case.scenario_file)
        case.overrides += definition.get("set", [])
        case.limits |= definition.get("limits", {})
    return case


def get_figure(report: dict[str, Any], key: str) -> float:
    """Return the value at the dotted `key`."""
    *table_names, name = key.split(".")
    for table_name in table_names:
        report = report[table_name]
    return float("inf") if report[name] == sys.float_info.max else float(report[name])


def run_case(case: Case, seed: int, program: Path, output_directory: Path) -> bool:
    """Run `case` once, print its figures, and return whether it met every limit."""
    report_file = output_directory / f"{case.name}-{seed}.json"
    report_file.unlink(missing_ok=True)
    scenario_path = SCENARIO_DIRECTORY / case.scenario_file
    command = [str(program), "sim", "run", str(scenario_path), f"--report={report_file}"]
    command += [f"--set={line}" for line in [*case.overrides, f"seed={seed}"]]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        print(f"{case.name} seed {seed}: FAILED {process.stderr[-300:]}", flush=True)
        return False
    report = json.loads(report_file.read_text())
    figures = {key: get_figure(report, key) for key in case.limits}
    misses = {key for key, limit in case.limits.items() if figures[key] > limit}
    cells = [f"{key}={value:.4g}{' MISS' * (key in misses)}" for key, value in figures.items()]
    if report["generator"]["fell_behind"]:
        cells.append("(generator fell behind)")
    print(f"{case.name} seed {seed}:", *cells, flush=True)
    return not misses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="names joined by +; default: every target")
    parser.add_argument("--field", action="store_true", help="default to the field scenarios")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--program", type=Path, default=Path("target/release/qlease-chaos"))
    parser.add_argument("--output-directory", type=Path, default=Path("target/fleet-reports"))
    arguments = parser.parse_args()
    definitions = tomllib.loads(CASES_FILE.read_text())
    reference_names, field_names = definitions.pop("targets"), definitions.pop("field_targets")
    default_names = field_names if arguments.field else reference_names
    cases = [resolve_case(name, definitions) for name in arguments.cases or default_names]
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results = [
        run_case(case, seed, arguments.program, arguments.output_directory)
        for seed in arguments.seeds
        for case in cases
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
