#!/usr/bin/env python3
"""Measure a burst of separate revocations, beside a second operator, gateways and robots.

`local` does all steps on this machine, and needs root, /dev/net/tun and iproute2. For separate
hosts, run `plan` and copy its directory to each. Run `prepare` and then `measure` on all at once.
Collect the files of their `results` directories in one, and run `report`.
"""

import argparse
import dataclasses
import os
import shutil
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from burst_host import REPLICA_COUNT, Case, Run, plan_run, read_cases, wait_for_success
from burst_network import HOSTS, create_network, limit_replica_links, start_on_host

PROGRAM = [sys.executable, "-B", str(Path(__file__).resolve())]
ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
# Before the start, robots obtain leases and the operator reads the state of each target.
LEAD_TIME_S = 10
TARGET_READS_PER_S = 25_000


def run_locally(case: Case, congestion_control: str) -> bool:
    """Run `case` in a temporary directory, which is kept after a miss."""
    directory = tempfile.mkdtemp()
    os.chdir(directory)
    print(f"{case.description}; logs in {directory}/results", flush=True)

    def run_on_all_hosts(step: str, *arguments: str) -> None:
        commands = ([*PROGRAM, step, ".", str(index), *arguments] for index in range(len(HOSTS)))
        wait_for_success([start_on_host(*item) for item in enumerate(commands)])

    create_network(case.round_trip_ms, congestion_control)
    plan_run(case, HOSTS)
    run_on_all_hosts("prepare")
    if case.link_mbit_s:
        limit_replica_links(case.link_mbit_s)
    lead_time_s = LEAD_TIME_S + case.rate * case.duration_s // TARGET_READS_PER_S
    run_on_all_hosts("measure", str(int(time.time()) + lead_time_s))
    is_met = Run().report_results()
    # The servers still write until this process ends.
    shutil.rmtree(directory if is_met else "deployment", ignore_errors=True)
    return is_met


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="benchmarks/run decisions", description=__doc__)
    subparsers = parser.add_subparsers(dest="step", required=True)
    local, plan, prepare, measure, report = (
        subparsers.add_parser(name) for name in ("local", "plan", "prepare", "measure", "report")
    )
    for step in (local, plan):
        step.add_argument("case", choices=read_cases())
        step.add_argument("--set", action="append", default=[], help="such as rate=2000 or seed=2")
    local.add_argument("--congestion-control", default="cubic")
    for step in (plan, prepare, measure, report):
        step.add_argument("directory", type=Path)
    plan.add_argument(
        "hosts", nargs=REPLICA_COUNT + 2, help="the replicas, then the robots', then the operators'"
    )
    for step in (prepare, measure):
        step.add_argument("index", type=int, help="of this host in the plan, from 0")
    measure.add_argument("start_at", type=int, help="a Unix time, 10 to 25 s ahead")
    return parser


def main() -> bool:
    arguments = create_parser().parse_args()
    if arguments.step in ("local", "plan"):
        overrides = tomllib.loads("\n".join(arguments.set))
        case = dataclasses.replace(read_cases()[arguments.case], **overrides)
        if arguments.step == "local":
            if os.getpid() != 1:
                os.execvp(ISOLATE[0], [*ISOLATE, *PROGRAM, *sys.argv[1:]])
            return run_locally(case, arguments.congestion_control)
        arguments.directory.mkdir()
    os.chdir(arguments.directory)
    match arguments.step:
        case "plan":
            plan_run(case, arguments.hosts)
        case "prepare":
            Run().prepare_host(arguments.index)
        case "measure":
            Run().measure_host(arguments.index, arguments.start_at)
        case _:
            return Run().report_results()
    return True


if __name__ == "__main__":
    sys.exit(not main())
