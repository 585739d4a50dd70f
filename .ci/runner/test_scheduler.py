"""Tests of the queue with real child processes."""

import os
from pathlib import Path

from cores import CorePool
from job import Job, JobSource, Kind, Usage
from scheduler import Result, Scheduler

USAGE = Usage(wall_s=10, cpu_s=5)


def run_steps(steps: list[Job | JobSource], log_directory: Path) -> dict[str, Result]:
    results = Scheduler(steps, lambda _: True, {}, log_directory).run_jobs()
    return {result.name: result for result in results}


def test_failure_fails_only_its_dependents(tmp_path: Path) -> None:
    results = run_steps(
        [
            Job("broken", "false | true; true", Kind.BUILD),
            Job("dependent", "true", Kind.COMPUTE, ("broken",)),
            JobSource("unlisted", list, ("broken",)),
            JobSource("listed", lambda: [Job("listed/test", "true", Kind.SHARED)], ()),
        ],
        tmp_path,
    )
    assert {name: result.has_passed for name, result in results.items()} == {
        "broken": False,
        "dependent": False,
        "unlisted": False,
        "listed/test": True,
    }


def test_real_time_job_starts_after_builds_on_its_own_cores(tmp_path: Path) -> None:
    command = f"[[ -e {tmp_path}/built ]]; [[ $(nproc) == {len(os.sched_getaffinity(0))} ]]"
    results = run_steps(
        [
            Job("timed", command, Kind.EXCLUSIVE, core_count=1000),
            Job("build", f"sleep 0.5; touch {tmp_path}/built", Kind.BUILD),
        ],
        tmp_path,
    )
    assert results["timed"].has_passed


def test_exclusive_job_shares_no_core() -> None:
    pool = CorePool(set(range(10)))
    shared, exclusive = Job("a", "", Kind.SHARED), Job("b", "", Kind.EXCLUSIVE, core_count=2)
    first, second = pool.reserve_cores(shared, USAGE), pool.reserve_cores(exclusive, USAGE)
    assert first and second and not set(first.cores) & set(second.cores)
    assert pool.reserve_cores(exclusive, USAGE) is None
    assert sum(pool.reserve_cores(shared, USAGE) is not None for _ in range(20)) == 9
    pool.release_cores(second)
    assert pool.reserve_cores(exclusive, USAGE) == second
