#!/usr/bin/env python3
"""Runs the regression scripts side by side. docs/testing.md describes them."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
EXPECTED_FAILURE_MARKER = "# expected-failure"
TIMEOUT_S = 900
# Most of the time a script waits for its cluster.
SCRIPT_COUNT_PER_CORE = 0.75
PRINTED_LOG_SIZE = 6000


def find_scripts(patterns: list[str]) -> list[Path]:
    """Returns the scripts whose AREA/NAME.py contains one of `patterns`, or all without any."""
    scripts = sorted(DIRECTORY.glob("*/*-*.py"))
    for pattern in patterns:
        if not any(pattern in f"{get_name(script)}.py" for script in scripts):
            sys.exit(f"no script in {DIRECTORY} matches {pattern!r}")
    return [
        script
        for script in scripts
        if not patterns or any(pattern in f"{get_name(script)}.py" for pattern in patterns)
    ]


def get_name(script: Path) -> str:
    return f"{script.parent.name}/{script.stem}"


def find_problem(exit_code: int, output: str, is_failure_expected: bool) -> str | None:
    """Returns why a script's result fails the run, or None."""
    # An uncaught exception also exits with 1.
    if exit_code not in (0, 1) or (exit_code == 1 and "Traceback (most recent call" in output):
        return f"the script did not reach its assertion; exit code is {exit_code}"
    if exit_code == 0 and is_failure_expected:
        return f"the bug did not show; if it is fixed, remove {EXPECTED_FAILURE_MARKER!r}"
    if exit_code == 1 and not is_failure_expected:
        return "the bug showed"
    return None


def run_script(script: Path, program: Path, is_control: bool) -> bool:
    """Prints the result of `script`, and returns whether it is the expected one."""
    has_marker = EXPECTED_FAILURE_MARKER in script.read_text().splitlines()
    is_failure_expected = has_marker and not is_control
    start_time = time.monotonic()
    # A pipe would stay open in any process that outlives the script.
    with tempfile.TemporaryFile() as log:
        process = subprocess.Popen(
            [sys.executable, script, program, *(["--control"] if is_control else [])],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        log.seek(0)
        output = log.read().decode(errors="replace").strip()
    problem = find_problem(process.returncode, output, is_failure_expected)
    result = "FAILED" if problem else "known bug" if is_failure_expected else "passed"
    details = f": {problem}\n{output[-PRINTED_LOG_SIZE:]}\n" if problem else ""
    duration_s = time.monotonic() - start_time
    print(f"{result:10}{duration_s:4.0f} s  {get_name(script)}{details}", flush=True)
    return problem is None


def main() -> None:
    job_count = max(1, int(len(os.sched_getaffinity(0)) * SCRIPT_COUNT_PER_CORE))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="substrings of AREA/NAME; default: all")
    parser.add_argument("--program", type=Path, default=Path("target/release/qlease"))
    parser.add_argument("--jobs", type=int, default=job_count, help="scripts that run at once")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    options = parser.parse_args()

    os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
    scripts, program = find_scripts(options.patterns), options.program.resolve()
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(
            executor.map(lambda script: run_script(script, program, options.control), scripts)
        )
    failed_names = [get_name(s) for s, passed in zip(scripts, results, strict=True) if not passed]
    print(f"{len(failed_names)} of {len(scripts)} scripts failed", *failed_names, sep="\n")
    sys.exit(bool(failed_names))


if __name__ == "__main__":
    main()
