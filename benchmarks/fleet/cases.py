"""Resolves the cases of cases.toml, and runs them."""

import json
import subprocess
import sys
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).parents[2]
DEFINITIONS = tomllib.loads(Path(__file__).with_name("cases.toml").read_text())
REFERENCE_NAMES, FIELD_NAMES = DEFINITIONS.pop("targets"), DEFINITIONS.pop("field_targets")
RADIO_NAMES = DEFINITIONS.pop("radio_targets")

Report = dict[str, Any]


@dataclass
class Case:
    """A scenario with its overrides, and the upper limit of each reported key."""

    name: str
    scenario_file: str = "reference.toml"
    overrides: list[str] = field(default_factory=list)
    limits: dict[str, float] = field(default_factory=dict)


def resolve_case(name: str) -> Case:
    """Combine the definitions that `name` joins with "+", and those that they extend.

    A part of the form `definition=argument` substitutes its argument for `$ARGUMENT`.
    """
    case = Case(name)
    for text in name.split("+"):
        part, _, argument = text.partition("=")
        if part not in DEFINITIONS:
            sys.exit(f"unknown case {part!r}, expected one of {', '.join(DEFINITIONS)}")
        definition = DEFINITIONS[part]
        if "extends" in definition:
            base = resolve_case(definition["extends"])
            case.overrides += base.overrides
            case.limits |= base.limits
        case.scenario_file = definition.get("scenario", case.scenario_file)
        case.overrides += [
            line.replace("$ARGUMENT", argument) for line in definition.get("set", [])
        ]
        case.limits |= definition.get("limits", {})
    return case


def get_figure(report: Report, key: str) -> float:
    """Return the value at the dotted `key`."""
    *table_names, name = key.split(".")
    for table_name in table_names:
        report = report[table_name]
    return float("inf") if report[name] == sys.float_info.max else float(report[name])


def get_report_path(case: Case, seed: int, output_directory: Path) -> Path:
    return output_directory / f"{case.name}-{seed}.json"


def run_case(case: Case, seed: int, program: Path, output_directory: Path) -> Report:
    """Run `case` once. Raise `RuntimeError` if the run fails or has a safety violation."""
    report_path = get_report_path(case, seed, output_directory)
    report_path.unlink(missing_ok=True)
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path = REPOSITORY / "scenarios" / case.scenario_file
    command = [str(program), "sim", "run", str(scenario_path), f"--report={report_path}"]
    command += [f"--set={line}" for line in [*case.overrides, f"seed={seed}"]]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{case.name} seed {seed}: FAILED {process.stderr[-300:]}")
    return dict(json.loads(report_path.read_text()))
