"""Runs jobs from one queue, in the order of their recorded cost.

A compiler, or the writeback of its output, can stall a core for seconds at any priority. So jobs
in real time wait until every build has ended, and COMPUTE jobs fill the cores until then.
"""

import os
import re
import signal
import subprocess
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from cores import CorePool, Reservation, compute_load
from job import Job, JobSource, Kind, Usage

UNRECORDED_USAGE = Usage(wall_s=60, cpu_s=30)
TIMEOUT_S = 1800
# The kernel ends every process of the PID namespace with the job.
ISOLATION = ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--mount-proc", "--kill-child"]


@dataclass(frozen=True)
class Result:
    name: str
    has_passed: bool
    start_s: float
    usage: Usage
    log_file: Path


@dataclass(frozen=True)
class RunningJob:
    job: Job
    reservation: Reservation
    process: subprocess.Popen[bytes]
    start_s: float


class Scheduler:
    def __init__(
        self,
        steps: list[Job | JobSource],
        is_selected: Callable[[str], bool],
        recorded_usage: dict[str, Usage],
        log_directory: Path,
    ) -> None:
        self.pending, self.is_selected = steps, is_selected
        self.recorded_usage, self.log_directory = recorded_usage, log_directory
        self.pool = CorePool(os.sched_getaffinity(0))
        self.running: dict[int, RunningJob] = {}
        self.results: dict[str, Result] = {}
        self.start_time = time.monotonic()
        self.are_builds_synced = False

    def run_jobs(self) -> list[Result]:
        while self.pending or self.running:
            self.resolve_dependencies()
            self.start_jobs()
            time.sleep(0.05)
            self.collect_results()
        return list(self.results.values())

    def read_elapsed_s(self) -> float:
        return time.monotonic() - self.start_time

    def get_usage(self, job: Job) -> Usage:
        return self.recorded_usage.get(job.name, UNRECORDED_USAGE)

    def get_log_file(self, name: str) -> Path:
        file_name = re.sub(r"[^\w.]+", "-", name)[:200]
        return self.log_directory / f"{file_name}-{zlib.crc32(name.encode()):08x}.log"

    def has_inputs(self, step: Job | JobSource) -> bool:
        return all(name in self.results and self.results[name].has_passed for name in step.needs)

    def resolve_dependencies(self) -> None:
        """Fails the steps whose builds have failed, and lists the jobs of each ready source."""
        for step in list(self.pending):
            finished_builds = [self.results[name] for name in step.needs if name in self.results]
            if failed_names := [build.name for build in finished_builds if not build.has_passed]:
                self.pending.remove(step)
                self.fail_step(step.name, f"not run, because {failed_names} failed")
            elif isinstance(step, JobSource) and self.has_inputs(step):
                self.pending.remove(step)
                try:
                    self.pending += [job for job in step.list_jobs() if self.is_selected(job.name)]
                except subprocess.CalledProcessError as error:
                    self.fail_step(step.name, f"{error}\n{error.stdout}")

    def has_unfinished_builds(self) -> bool:
        steps = self.pending + [running.job for running in self.running.values()]
        return any(isinstance(step, JobSource) or step.kind is Kind.BUILD for step in steps)

    def compute_priority(self, job: Job) -> tuple[bool, bool, float]:
        """Shared jobs come last, because each one occupies a part of many cores."""
        usage = self.get_usage(job)
        is_shared = job.kind is Kind.SHARED
        cost = usage.wall_s * (1 if is_shared else compute_load(job, usage))
        return job.kind is Kind.BUILD, not is_shared, cost

    def start_jobs(self) -> None:
        if not self.are_builds_synced and not self.has_unfinished_builds():
            os.sync()
            self.are_builds_synced = True
        kinds = set(Kind) if self.are_builds_synced else {Kind.BUILD, Kind.COMPUTE}
        jobs = [job for job in self.pending if isinstance(job, Job) and job.kind in kinds]
        for job in sorted(filter(self.has_inputs, jobs), key=self.compute_priority, reverse=True):
            # No job overtakes another, or small jobs would keep a large one from its cores.
            if not (reservation := self.pool.reserve_cores(job, self.get_usage(job))):
                return
            self.pending.remove(job)
            self.start_job(job, reservation)

    def start_job(self, job: Job, reservation: Reservation) -> None:
        prefix = ["taskset", "--cpu-list", ",".join(map(str, reservation.cores)), *ISOLATION]
        command = job.command
        if job.kind is not Kind.BUILD and not job.needs_network:
            prefix.append("--net")
            command = f"ip link set lo up; {command}"
        if job.kind is Kind.COMPUTE:
            prefix.append("nice")
        with self.get_log_file(job.name).open("w") as log:
            print(f"$ {job.command}", file=log, flush=True)
            # The final `exit` keeps Bash as the first process, which must reap orphans.
            process = subprocess.Popen(
                [*prefix, "bash", "-euo", "pipefail", "-c", f"{command}\nexit"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.running[process.pid] = RunningJob(job, reservation, process, self.read_elapsed_s())

    def collect_results(self) -> None:
        for process_id, running in list(self.running.items()):
            name, wall_s = running.job.name, self.read_elapsed_s() - running.start_s
            is_late = wall_s > TIMEOUT_S and running.job.kind is not Kind.BUILD
            if is_late:
                os.kill(process_id, signal.SIGKILL)
            exited_id, status, resources = os.wait4(process_id, 0 if is_late else os.WNOHANG)
            if exited_id:
                running.process.returncode = exit_code = os.waitstatus_to_exitcode(status)
                del self.running[process_id]
                self.pool.release_cores(running.reservation)
                with self.get_log_file(name).open("a") as log:
                    print(f"timeout of {TIMEOUT_S} s" if is_late else f"exit {exit_code}", file=log)
                usage = Usage(wall_s, resources.ru_utime + resources.ru_stime)
                self.add_result(name, exit_code == 0, running.start_s, usage)

    def fail_step(self, name: str, reason: str) -> None:
        self.get_log_file(name).write_text(f"{reason}\n")
        self.add_result(name, False, self.read_elapsed_s(), Usage(0, 0))

    def add_result(self, name: str, has_passed: bool, start_s: float, usage: Usage) -> None:
        self.results[name] = Result(name, has_passed, start_s, usage, self.get_log_file(name))
        print(
            f"[{self.read_elapsed_s():4.0f} s] {'passed' if has_passed else 'FAILED'} in "
            f"{usage.wall_s:3.0f} s ({usage.cpu_s:3.0f} CPU-s): {name}",
            flush=True,
        )
