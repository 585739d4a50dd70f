#!/usr/bin/env python3
"""Run the cases of cases.toml and compare each run's figures with their targets.

Cases alternate, with a new seed in each round. The exit code is 1 if a run fails,
has a safety violation or misses a target.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases import (
    FIELD_NAMES,
    RADIO_NAMES,
    REFERENCE_NAMES,
    Case,
    get_figure,
    resolve_case,
    run_case,
)


def check_case(case: Case, seed: int, program: Path, output_directory: Path) -> bool:
    """Run `case` once, print its figures, and return whether it met every limit."""
    try:
        report = run_case(case, seed, program, output_directory)
    except RuntimeError as error:
        print(error, flush=True)
        return False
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
    parser.add_argument("--radio", action="store_true", help="default to the shares of the radio")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once, for virtual time")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--program", type=Path, default=Path("target/release/qlease-chaos"))
    parser.add_argument("--output-directory", type=Path, default=Path("target/fleet-reports"))
    arguments = parser.parse_args()
    default_names = FIELD_NAMES * arguments.field + RADIO_NAMES * arguments.radio or REFERENCE_NAMES
    cases = [resolve_case(name) for name in arguments.cases or default_names]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = [
            executor.submit(check_case, case, seed, arguments.program, arguments.output_directory)
            for seed in arguments.seeds
            for case in cases
        ]
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
