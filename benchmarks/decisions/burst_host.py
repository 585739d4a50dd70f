"""Each host's steps in a burst of revocations. Hosts share only files and a start time."""

import dataclasses
import json
import os
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

SCALE_DIRECTORY = Path(__file__).resolve().parent.parent / "scale"
REPLICA_COUNT = 7
SIMULATED_ROBOT_COUNT = 300
BURST_START_S = 1
# The other operator revokes robots of this site, which has no gateway.
OTHER_SITE = "other"
OTHER_RATE = 4
METRICS_URL = "http://127.0.0.1:7001/metrics"


@dataclasses.dataclass
class Case:
    """A table of cases.toml."""

    description: str
    rate: int
    duration_s: int
    drain_s: int = 8
    site_count: int = 300
    seed: int = 1
    byzantine_replicas: list[int] = dataclasses.field(default_factory=lambda: [1, 4])
    behaviours: str = "sign_stale_state,equivocate"
    kills_proposer: bool = False
    expects_commits: bool = True
    # Only a run on one machine applies these two. 0 means no rate limit.
    round_trip_ms: int = 40
    link_mbit_s: int = 0
    maximums: dict[str, float] = dataclasses.field(default_factory=dict)
    minimums: dict[str, float] = dataclasses.field(default_factory=dict)

    def count_site_robots(self) -> int:
        """Return a size of which the burst revokes at most half."""
        share_count = -(
            -2 * self.rate * self.duration_s // self.site_count // SIMULATED_ROBOT_COUNT
        )
        return share_count * SIMULATED_ROBOT_COUNT


def run_program(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def format_scenario(case: Case, site_sizes: dict[str, int], rate: int, duration_s: int) -> str:
    sites = (f'{{ name = "{name}", robot_count = {size} }}' for name, size in site_sizes.items())
    burst = f"at_s = {BURST_START_S}, duration_s = {duration_s}, count = {rate * duration_s}"
    return (
        f"seed = {case.seed}\nduration_s = {BURST_START_S + case.duration_s + case.drain_s}\n"
        f"sites = [{', '.join(sites)}]\nneighbours.mean_count = 0\n"
        f"decisions = {{ zipf_exponent = 0, bursts = [{{ {burst} }}] }}\n"
    )


def plan_run(case: Case, hosts: list[str]) -> None:
    """Write a run's files to the current directory.

    `hosts` are the replicas, the host of the first site's gateways and robots, and the host of the
    two operators.
    """
    size = case.count_site_robots()
    site_sizes = {f"site{index:03}": size for index in range(case.site_count)}
    other_rate = min(OTHER_RATE, case.rate)
    Path("run.json").write_text(json.dumps({"case": dataclasses.asdict(case), "hosts": hosts}))
    Path("burst.toml").write_text(format_scenario(case, site_sizes, case.rate, case.duration_s))
    Path("other.toml").write_text(
        format_scenario(case, {OTHER_SITE: 1000}, other_rate, case.duration_s + case.drain_s // 2)
    )
    Path("gateways.toml").write_text(format_scenario(case, {"site000": size}, 0, 0))
    run_program(
        SCALE_DIRECTORY / "plan_deployment.py",
        *("gateways.toml", "--out-dir=deployment", f"--fleet-hosts={hosts[REPLICA_COUNT]}"),
        *("--replica-hosts", *hosts[:REPLICA_COUNT]),
    )
    # Only the first shard runs.
    shard_count = case.site_count * size // SIMULATED_ROBOT_COUNT
    Path("deployment/shards.txt").write_text(f"{hosts[REPLICA_COUNT]}:8000\n" * shard_count)
    run_program("qlease", "keygen", "operator", "--out-dir=deployment/other")
    config = Path("deployment/operator.toml").read_text()
    Path("deployment/other.toml").write_text(config.replace("operator.key", "other/operator.key"))
    # The shard expects an address for every site, and uses only the first site's.
    config += "".join(f'gateways.{name} = ["127.0.0.1:7100"]\n' for name in list(site_sizes)[1:])
    Path("deployment/operator.toml").write_text(config)
    Path("results").mkdir()


class Run:
    """The run that `plan_run` wrote to the current directory."""

    def __init__(self) -> None:
        plan = json.loads(Path("run.json").read_text())
        self.case = Case(**plan["case"])
        self.hosts: list[str] = plan["hosts"]
        os.environ["QLEASE_CONFIG"] = "deployment/operator.toml"

    def prepare_host(self, index: int) -> None:
        """Start the host's servers, or enrol the robots. Run it on all hosts at once."""
        run_host = (SCALE_DIRECTORY / "run-host", "deployment", self.hosts[index], "results")
        if index < REPLICA_COUNT:
            run_program(*run_host, "init")
        if index in self.case.byzantine_replicas:
            run_program(*run_host, "serve", "--behaviours", self.case.behaviours)
        elif index <= REPLICA_COUNT:
            run_program(*run_host, "serve")
        else:
            run_program("qlease", "site", "list", "--timeout=60")
            for scenario in ("other.toml", "burst.toml"):
                run_program("qlease", "sim", "enrol", scenario, "--allow-other-robots")
            run_program(
                *("qlease", "operator", "add", "other", "--role=site-operator", "--yes"),
                *(f"--site={OTHER_SITE}", "--public-key=deployment/other/operator.pub"),
            )

    def measure_host(self, index: int, start_at: int) -> None:
        """Do the host's share of the burst that follows the Unix time `start_at`."""
        if index < REPLICA_COUNT:
            self.observe_replica(index, start_at + BURST_START_S)
            return
        commands = {
            "shard": "shard burst.toml --index=0 --shards=deployment/shards.txt --threads=1"
        }
        if index > REPLICA_COUNT:
            commands = {
                "burst": "decide burst.toml",
                "other": "decide other.toml --config=deployment/other.toml",
            }
        processes = [
            subprocess.Popen(
                f"qlease sim {command} --start-at={start_at} --out=results/{name}.part".split()
            )
            for name, command in commands.items()
        ]
        wait_for_success(processes)

    def observe_replica(self, index: int, burst_time: int) -> None:
        """Record the replica's load during the burst, or kill it halfway if it must fail."""
        sleep_until(burst_time - 1)
        if self.case.kills_proposer:
            status = json.loads(run_program("qlease", "status", "--output=json"))
            if status["replicas"][index]["status"]["proposer"] == index:
                sleep_until(burst_time + self.case.duration_s / 2)
                pid_file = Path(f"deployment/{self.hosts[index]}/replica-{index}.pid")
                os.kill(int(pid_file.read_text()), signal.SIGKILL)
                Path(f"results/load-{index}.json").write_text(json.dumps({"killed_replica": index}))
                return
        sleep_until(burst_time)
        first = read_replica_metrics()
        time.sleep(self.case.duration_s)
        last = read_replica_metrics()
        series = {
            "commits_per_s": "decisions_total",
            "blocks_per_s": "height",
            "ledger_busy_share": 'busy_seconds_total{thread="ledger"}',
            "attester_busy_share": 'busy_seconds_total{thread="attester"}',
        }
        load = {
            name: (last[key] - first[key]) / self.case.duration_s for name, key in series.items()
        }
        if index not in self.case.byzantine_replicas:
            Path(f"results/load-{index}.json").write_text(json.dumps(load))

    def report_results(self) -> bool:
        """Print the figures from all hosts' `results`, and return whether they meet the limits."""
        case, figures = self.case, dict[str, float]()
        for path in Path("results").glob("load-*.json"):
            for name, value in json.loads(path.read_text()).items():
                figures[name] = max(value, figures.get(name, value))
        burst, other = merge_parts("burst", "shard"), merge_parts("other")
        for rank in ("p50", "p99", "max"):
            figures[f"ack_{rank}_ms"] = burst[f"decision_ack_{rank}_ms"]
        figures["other_ack_max_ms"] = other["decision_ack_max_ms"]
        for name in ("revocation_count", "renewal_count", "renewal_p99_ms", "conservative_percent"):
            figures[name] = burst[name]
        figures["violation_count"] = burst["violation_count"] + other["violation_count"]
        print(*(f"{name}={round(value, 2):g}" for name, value in figures.items()))
        revocation_count = case.rate * case.duration_s * case.expects_commits
        minimums = {"revocation_count": revocation_count, "renewal_count": 1} | case.minimums
        maximums = {"revocation_count": revocation_count, "violation_count": 0} | case.maximums
        misses = [f"{name} >= {limit}" for name, limit in minimums.items() if figures[name] < limit]
        misses += [
            f"{name} <= {limit}" for name, limit in maximums.items() if figures[name] > limit
        ]
        for miss in misses:
            print(f"MISSED: expected {miss}")
        return not misses


def read_cases() -> dict[str, Case]:
    tables = tomllib.loads(Path(__file__).with_name("cases.toml").read_text())
    return {name: Case(**table) for name, table in tables.items()}


def wait_for_success(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        if process.wait() != 0:
            raise subprocess.CalledProcessError(process.returncode, process.args)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def read_replica_metrics() -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(METRICS_URL, timeout=10).read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name.removeprefix("qlease_replica_"): float(value) for name, value in pairs}


def merge_parts(name: str, *other_parts: str) -> dict[str, float]:
    """Check and report the scenario `name`. The clocks of hosts must agree within 50 ms."""
    parts = [f"results/{part}.part" for part in (name, *other_parts)]
    options = ["--clock-error-ms=50", f"--report=results/{name}.json"]
    run_program("qlease", "sim", "merge", f"{name}.toml", *parts, *options)
    return dict(json.loads(Path(f"results/{name}.json").read_text()))
