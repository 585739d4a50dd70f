"""Every step of CI. A new test of an existing suite needs no entry here."""

import json
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import rust_tests
from job import Job, JobSource, Kind

TARGET_DIRECTORY = Path(os.environ["CARGO_TARGET_DIR"])
RELEASE_DIRECTORY = TARGET_DIRECTORY / "release"
PACKAGE_DIRECTORY = TARGET_DIRECTORY / "packages"
TEST_MESSAGES_FILE = TARGET_DIRECTORY / "test-artifacts.json"
CONSOLE_DIRECTORY = Path("crates/operator/console")
SIMULATION_SEED_COUNT, SEED_COUNT_PER_JOB = 2000, 100

RELEASE, TESTS, TOOLS, NPM = "build/release", "build/tests", "build/tools", "build/npm"
BINDINGS, C_PROGRAMS, ARM64 = "build/bindings", "build/c-programs", "build/arm64"
PACKAGE, AGENT_PACKAGE = "build/package", "build/agent-package"
SIMULATION, PREVIOUS_RELEASE = "build/simulation", "build/previous-release"

# The first pattern that matches an ignored Rust test gives its kind, cores and environment.
SMALL_FLEET = "QLEASE_CHAOS_FLEET_DIVISOR=10"
RUST_TEST_CLASSES = [
    # The decision flood competes for CPU time, and the others assert times and rates.
    (r"scenarios::overload::flood_", Kind.EXCLUSIVE, 4, SMALL_FLEET),
    (r"scenarios::known_failures::", Kind.EXCLUSIVE, 3, SMALL_FLEET),
    # A run with real processes uses about one core on average, and more while it recovers.
    (r"scenarios::(suite|overload)::", Kind.EXCLUSIVE, 2, SMALL_FLEET),
    (r"scenarios::latency::", Kind.COMPUTE, 1, SMALL_FLEET),
    (r"scenarios::(smoke::|field::key_rotations_)", Kind.EXCLUSIVE, 3, ""),
    (r"(scenarios|simulation)::", Kind.COMPUTE, 1, ""),
    (r"cli::sim::", Kind.EXCLUSIVE, 2, ""),
    (r"", Kind.SHARED, 1, "QLEASE_TEST_NAMESPACE=1"),
]


def list_steps() -> list[Job | JobSource]:
    return [
        *list_builds(),
        *list_linters(),
        Job("readme-tests", "cargo test --workspace --no-fail-fast", Kind.EXCLUSIVE, (TESTS,), 6),
        JobSource("rust", list_rust_jobs, (TESTS, TOOLS)),
        JobSource("system", list_system_jobs, (RELEASE, BINDINGS, PREVIOUS_RELEASE, TOOLS, NPM)),
        *list_model_checks(),
        *list_script_suites(),
        *list_cluster_checks(),
        *list_installation_checks(),
    ]


def list_builds() -> Iterator[Job]:
    for name, command in {
        RELEASE: "cargo build --locked --release --workspace",
        TESTS: "cargo test --locked --workspace --no-run --message-format json-render-diagnostics"
        f" >{TEST_MESSAGES_FILE}",
        SIMULATION: "RUSTFLAGS='--cfg qlease_insecure_signatures' cargo build --locked --release"
        " -p qlease-dst --target-dir $CARGO_TARGET_DIR/simulation",
        AGENT_PACKAGE: format_package_command("qlease-agent"),
        PREVIOUS_RELEASE: "testing/upgrade/build-previous-release",
        BINDINGS: ".ci/install-bindings",
        C_PROGRAMS: ".ci/steps/build-c-programs",
        ARM64: ".ci/steps/portability build",
        TOOLS: ".ci/steps/install-tools",
        NPM: f"for directory in {CONSOLE_DIRECTORY} testing/system/virtual_robot; do"
        " npm --prefix $directory ci --no-audit --no-fund --prefer-offline; done",
    }.items():
        yield Job(name, command, Kind.BUILD)
    yield Job(PACKAGE, format_package_command("qlease"), Kind.BUILD, (RELEASE,))


def format_package_command(package: str) -> str:
    return (
        f"package_file=$(deploy/debian/build-package {package});"
        f" install -D -m 644 $package_file {PACKAGE_DIRECTORY}/{package}_latest.deb"
    )


def list_linters() -> Iterator[Job]:
    clippy_options = "--locked --workspace --all-targets --target-dir $CARGO_TARGET_DIR/clippy"
    yield Job("lint/clippy", f"cargo clippy {clippy_options} -- -D warnings", Kind.BUILD)
    for name, command, needs in (
        ("rustfmt", "cargo fmt --all --check", ()),
        ("rustfmt-python", "cargo fmt --manifest-path bindings/python/Cargo.toml --check", ()),
        ("python", ".ci/steps/lint-python", (BINDINGS,)),
        ("console", f"npm --prefix {CONSOLE_DIRECTORY} run lint", (NPM,)),
        ("virtual-robot", "npm --prefix testing/system/virtual_robot run lint", (NPM,)),
        (
            "ansible",
            "cd deploy/ansible; ansible-lint --offline {deploy,recover,robot-clocks,split}.yml",
            (),
        ),
        ("deployment-files", ".ci/steps/deployment-files", (RELEASE, TOOLS)),
        ("known-bugs", "journal/index_bugs.py --check", ()),
        ("code-mutants", "spec/check_code_mutants.py --dry-run", ()),
        ("dependencies", ".ci/steps/dependencies", (BINDINGS,)),
    ):
        yield Job(f"lint/{name}", command, Kind.COMPUTE, needs)


def list_rust_jobs() -> Iterator[Job]:
    """Yields the tests that the README's command ignores."""
    for name, is_ignored, command in rust_tests.list_tests(TEST_MESSAGES_FILE):
        if is_ignored:
            _, kind, core_count, environment = next(
                row for row in RUST_TEST_CLASSES if re.match(row[0], name)
            )
            yield Job(f"rust/{name}", f"{environment} {command}", kind, core_count=core_count)


def list_system_jobs() -> Iterator[Job]:
    jobs_file = TARGET_DIRECTORY / "system-jobs.json"
    command = [sys.executable, ".ci/runner/list_system_tests.py", str(jobs_file)]
    subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    for name, (core_count, test_ids) in json.loads(jobs_file.read_text()).items():
        job = Job(f"system/{name}", f"testing/system/run -n0 {shlex.join(test_ids)}", Kind.SHARED)
        yield replace(job, kind=Kind.EXCLUSIVE, core_count=core_count) if core_count else job


def list_model_checks() -> Iterator[Job]:
    yield Job("formal-model", f"{RELEASE_DIRECTORY}/qlease-spec", Kind.COMPUTE, (RELEASE,), 2)
    program = TARGET_DIRECTORY / "simulation/release/qlease-dst"
    for seed in range(0, SIMULATION_SEED_COUNT, SEED_COUNT_PER_JOB):
        command = f"{program} --seed {seed} --count {SEED_COUNT_PER_JOB}"
        yield Job(f"simulation/{seed}", command, Kind.COMPUTE, (SIMULATION,))
    yield Job("simulation/cells", f"{program} --cells --count 40", Kind.COMPUTE, (SIMULATION,))
    for name, command in {
        "lease-vectors": "python spec/test-vectors/verify_lease.py",
        "promise-checker": "PYTHONPATH=spec/test-vectors pytest --quiet testing/audit",
        "fleet-tables": "pytest --quiet benchmarks/fleet",
        "ci-runner": "pytest --quiet .ci/runner",
    }.items():
        yield Job(f"python/{name}", command, Kind.COMPUTE, (RELEASE,))


def list_script_suites() -> Iterator[Job]:
    for file in sorted(Path("integrations/tests").glob("test_*.py")):
        needs = (RELEASE, BINDINGS, C_PROGRAMS)
        kind = Kind.EXCLUSIVE if "ros2" in file.stem else Kind.SHARED
        yield Job(f"integrations/{file.stem}", f"pytest {file}", kind, needs, 2)
    yield Job("integrations/ros2-localhost", ".ci/check-ros2-localhost", Kind.SHARED, (BINDINGS,))
    for file in sorted(CONSOLE_DIRECTORY.glob("web-tests/*.test.js")):
        command = f"cd {CONSOLE_DIRECTORY}; node --test --test-reporter=spec web-tests/{file.name}"
        yield Job(f"console/{file.name}", command, Kind.SHARED, (RELEASE, NPM, TOOLS))


def list_cluster_checks() -> Iterator[Job]:
    agents = "testing/agents/run {} $QLEASE_PROGRAM --agents 40 {}"
    benchmark = "benchmarks/run throughput --generator-count 1 --round-count 1 --workload {}"
    for name, command, core_count in (
        ("promise-check", "testing/audit/run 1 --small", 4),
        ("real-agents/nat", agents.format("nat", "--flood --begin-contacts"), 4),
        ("real-agents/rate-limit", agents.format("rate-limit", "--capacity-mbit-s 50"), 4),
        # These check that robots still verify leases from a saturated gateway, and assert no speed.
        ("gateway-benchmark/unchanged", benchmark.format("unchanged"), 4),
        ("gateway-benchmark/changing", benchmark.format("changing"), 4),
        ("walkthrough", ".ci/steps/walkthrough", 2),
    ):
        yield Job(name, command, Kind.EXCLUSIVE, (RELEASE,), core_count)


def list_installation_checks() -> Iterator[Job]:
    needs = (PACKAGE, AGENT_PACKAGE, BINDINGS)
    yield Job("installation/packages", ".ci/steps/installation", Kind.SHARED, needs)
    command = f".ci/check-robot-setup $QLEASE_PROGRAM {PACKAGE_DIRECTORY}/qlease-agent_latest.deb"
    yield Job("installation/robot", command, Kind.SHARED, (RELEASE, AGENT_PACKAGE))
    for name in "playbook", "cell-playbooks", "split-playbook":
        command = f".ci/check-{name} {PACKAGE_DIRECTORY}/qlease_latest.deb"
        yield Job(name, command, Kind.EXCLUSIVE, (PACKAGE,), 4, needs_network=True)
    yield Job("portability/tests", ".ci/steps/portability test", Kind.COMPUTE, (ARM64,), 2)
    yield Job("portability/agent", ".ci/steps/portability agent", Kind.SHARED, (ARM64, RELEASE))
