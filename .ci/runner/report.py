"""The summary of a run, and the recorded usage that orders the next one."""

import re
from collections import defaultdict
from pathlib import Path

from job import Usage
from scheduler import Result

USAGE_FILE = Path(".ci/usage.tsv")
LOG_TAIL_SIZE = 5000
# The lines in which libtest, pytest and node name a failed test.
FAILED_TEST_PATTERN = re.compile(r"(?m)^(?:test .* FAILED|(?:FAILED|ERROR) \S+::.*|✖ .*ms\))$")


def read_usage() -> dict[str, Usage]:
    rows = (line.split("\t") for line in USAGE_FILE.read_text().splitlines()[1:])
    return {name: Usage(float(wall_s), float(cpu_s)) for wall_s, cpu_s, name in rows}


def write_usage(usage_by_name: dict[str, Usage]) -> None:
    rows = [
        f"{max(usage.wall_s, 1):.0f}\t{usage.cpu_s:.0f}\t{name}\n"
        for name, usage in sorted(usage_by_name.items())
    ]
    USAGE_FILE.write_text("".join(["wall_s\tcpu_s\tjob\n", *rows]))


def print_summary(results: list[Result]) -> None:
    failures = [result for result in results if not result.has_passed]
    logs = {result.name: result.log_file.read_text(errors="replace") for result in failures}
    for name, log in logs.items():
        print(f"\n== End of the log of {name}\n{log[-LOG_TAIL_SIZE:]}")

    results_by_step = defaultdict(list)
    for result in results:
        results_by_step[result.name.partition("/")[0]].append(result)
    print(f"\n{'Step':24}{'Jobs':>6}{'Start s':>9}{'End s':>7}{'Sum s':>7}{'CPU-s':>7}")
    for step, jobs in results_by_step.items():
        print(
            f"{step:24}{len(jobs):6}{min(job.start_s for job in jobs):9.0f}"
            f"{max(job.start_s + job.usage.wall_s for job in jobs):7.0f}"
            f"{sum(job.usage.wall_s for job in jobs):7.0f}"
            f"{sum(job.usage.cpu_s for job in jobs):7.0f}"
        )

    for result in failures:
        print(f"\nFAILED {result.name}\n  log: {result.log_file}")
        for line in dict.fromkeys(FAILED_TEST_PATTERN.findall(logs[result.name])):
            print(f"  {line}")
    print(f"\n{len(results) - len(failures)} passed, {len(failures)} failed")
