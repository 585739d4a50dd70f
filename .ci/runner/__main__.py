"""Runs the steps of CI with the builds that they need, and continues after a failure."""

import argparse
import sys
import tempfile
from pathlib import Path

from job import Job, JobSource
from report import print_summary, read_usage, write_usage
from scheduler import Scheduler
from steps import TARGET_DIRECTORY, list_steps


def is_match(pattern: str, job_name: str) -> bool:
    step, _, test = job_name.partition("/")
    pattern_step, _, pattern_test = pattern.partition("/")
    return step == pattern_step and pattern_test in test


def select_steps(steps: list[Job | JobSource], patterns: list[str]) -> list[Job | JobSource]:
    """Returns the steps that can match one of `patterns`, and the builds that they need."""
    names: set[str] = set()
    # Each build is defined before the steps that need it.
    for step in reversed(steps):
        if step.name in names or any(
            is_match(
                pattern.partition("/")[0] if isinstance(step, JobSource) else pattern, step.name
            )
            for pattern in patterns
        ):
            names |= {step.name, *step.needs}
    return [step for step in steps if step.name in names]


def main() -> None:
    steps = list_steps()
    step_names = list(dict.fromkeys(step.name.partition("/")[0] for step in steps))
    parser = argparse.ArgumentParser(
        prog=".ci/run", description=__doc__, epilog=f"steps: {', '.join(step_names)}"
    )
    parser.add_argument("patterns", nargs="*", metavar="STEP[/PART_OF_NAME]", help="default: all")
    parser.add_argument("--record", action="store_true", help="update .ci/usage.tsv")
    options = parser.parse_args()
    patterns = options.patterns or step_names

    (TARGET_DIRECTORY / "ci-logs").mkdir(exist_ok=True)
    log_directory = Path(tempfile.mkdtemp(dir=TARGET_DIRECTORY / "ci-logs"))
    print(f"Logs are in {log_directory}", flush=True)
    results = Scheduler(
        select_steps(steps, patterns),
        lambda name: any(is_match(pattern, name) for pattern in patterns),
        read_usage(),
        log_directory,
    ).run_jobs()

    if options.record:
        names = {result.name for result in results}
        usage = {
            name: old for name, old in read_usage().items() if options.patterns or name in names
        }
        write_usage(usage | {result.name: result.usage for result in results if result.has_passed})
    print_summary(results)
    if not all(result.has_passed for result in results):
        sys.exit(1)
    for pattern in patterns:
        if not any(is_match(pattern, result.name) for result in results):
            sys.exit(f"no job matches {pattern!r}")


if __name__ == "__main__":
    main()
