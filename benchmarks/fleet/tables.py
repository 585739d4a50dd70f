#!/usr/bin/env python3
"""Run the cases of tables.toml, and rewrite the tables of their pages in docs/performance.

A report in the output directory is used again, unless its load generator fell behind.
A report with a violation is an error, and stays in the directory.
"""

import argparse
import json
import math
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cases import REPOSITORY, Report, get_figure, get_report_path, resolve_case, run_case

PAGES = tomllib.loads(Path(__file__).with_name("tables.toml").read_text())
# A cell with more seeds gives only their range.
LISTED_SEED_COUNT_MAX = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="gets one report for each run")
    parser.add_argument("--pages", nargs="+", choices=PAGES, default=list(PAGES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[701, 702, 703])
    parser.add_argument("--jobs", type=int, default=1, help="each needs about eight idle cores")
    parser.add_argument("--virtual-time", action="store_true", help="for field, on a busy machine")
    parser.add_argument("--program", type=Path, default=Path("target/release/qlease-chaos"))
    return parser.parse_args()


def collect_reports(names: set[str], arguments: argparse.Namespace) -> dict[str, list[Report]]:
    def load_report(name: str, seed: int) -> Report:
        case = resolve_case(name + "+virtual" * arguments.virtual_time)
        path = get_report_path(case, seed, arguments.output_directory)
        report: Report = json.loads(path.read_text()) if path.exists() else {}
        if report and report["violation_count"]:
            raise RuntimeError(f"{path} has violation_count = {report['violation_count']}")
        if report and not report["generator"]["fell_behind"]:
            return report
        print(f"running {name} with seed {seed}", flush=True)
        return run_case(case, seed, arguments.program, arguments.output_directory)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {
            (name, seed): executor.submit(load_report, name, seed)
            for seed in arguments.seeds
            for name in sorted(names)
        }
    return {name: [runs[name, seed].result() for seed in arguments.seeds] for name in names}


def format_number(value: float) -> str:
    if value >= 100:
        return f"{value:,.0f}"
    return f"{value:.3g}" if value >= 0.001 or value == 0 else f"{value:.5f}"


def format_cell(values: list[float], limit: float) -> str:
    """Format `values`, with those above `limit` in bold."""
    texts = {
        value: ("**{}**" if value > limit else "{}").format(format_number(value))
        for value in values
    }
    if len(values) <= LISTED_SEED_COUNT_MAX:
        return ("; " if max(values) >= 1000 else ", ").join(texts[value] for value in values)
    miss_count = sum(value > limit for value in values)
    bounds = dict.fromkeys([texts[min(values)], texts[max(values)]])
    return " to ".join(bounds) + (f" ({miss_count} of {len(values)})" if miss_count else "")


def format_table(table: dict[str, Any], reports: dict[str, list[Report]]) -> str:
    """Each row of `table` has a text, a case, and a report key if `table` has no `columns`."""
    rows = table["rows"]
    columns = [
        ["What", "---", *(row[0] for row in rows)],
        ["Case", "---", *(f"`{row[1]}`" for row in rows)],
    ]
    for heading, column_key in table.get("columns", {"Measured": None}).items():
        cells, targets = [], []
        for _, name, *row_keys in rows:
            key = column_key or row_keys[0]
            limit = resolve_case(name).limits.get(key, math.inf)
            cells.append(format_cell([get_figure(report, key) for report in reports[name]], limit))
            targets.append(format_number(limit) if limit < math.inf else "")
        if len(set(targets)) > 1:
            columns += [[heading, "--:", *cells], ["Target", "--:", *targets]]
        else:
            suffix = f" (target {targets[0]})" if targets[0] else ""
            columns.append([heading + suffix, "--:", *cells])
    return "\n".join(f"| {' | '.join(line)} |" for line in zip(*columns, strict=True))


def describe_runs(reports: dict[str, list[Report]], seeds: list[int]) -> str:
    runs = [report for case_reports in reports.values() for report in case_reports]
    text = f"Seeds: {', '.join(map(str, seeds))}. No run had a violation. They were in "
    if all(run["virtual_time"] for run in runs):
        return text + "virtual time."
    late_percent = max(run["generator_late_percent"] for run in runs)
    return text + f"real time, and the load generator was at most {late_percent:.2f}% late."


def replace_block(text: str, name: str, block: str) -> str:
    """Replace the paragraph that follows the comment `generated: name`."""
    pattern = rf"(?<=<!-- generated: {name} -->\n)(.+\n)*"
    text, match_count = re.subn(pattern, lambda _: f"{block}\n", text)
    if match_count != 1:
        raise ValueError(f"the page has {match_count} blocks called {name!r}, expected 1")
    return text


def main() -> None:
    arguments = parse_arguments()
    for page in arguments.pages:
        tables, path = PAGES[page], REPOSITORY / f"docs/performance/{page}.md"
        names = {row[1] for table in tables.values() for row in table["rows"]}
        reports = collect_reports(names, arguments)
        text = replace_block(path.read_text(), "runs", describe_runs(reports, arguments.seeds))
        for name, table in tables.items():
            text = replace_block(text, name, format_table(table, reports))
        path.write_text(text)


if __name__ == "__main__":
    main()
