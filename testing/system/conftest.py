"""Fixtures. Each puts the test in a private network, mount table and working directory."""

from collections.abc import Generator, Iterator
from contextlib import chdir

import pytest

pytest.register_assert_rewrite("system.harness")

from .harness import Cells, Cluster, Sandbox  # noqa: E402

SANDBOXES = pytest.StashKey[list[Sandbox]]()
LOG_TAIL_SIZE = 600


@pytest.fixture
def sandbox(request: pytest.FixtureRequest) -> Iterator[Sandbox]:
    """Namespaces in which nothing runs yet."""
    with Sandbox(request.config.getoption("keep_files")) as sandbox, sandbox.enter_namespaces():
        request.node.stash.setdefault(SANDBOXES, []).append(sandbox)
        yield sandbox


@pytest.fixture
def cluster(sandbox: Sandbox) -> Cluster:
    """Seven ready replicas and the site north, without gateways or robots."""
    cluster = Cluster(sandbox)
    cluster.start_cluster()
    return cluster


@pytest.fixture
def site(cluster: Cluster) -> Cluster:
    """`cluster` with two published gateways in north."""
    cluster.start_gateways()
    return cluster


@pytest.fixture
def two_sites(site: Cluster) -> Cluster:
    """`site` with the site south, which also has two gateways."""
    site.create_site("south")
    site.start_gateways(site="south")
    return site


@pytest.fixture
def cells(sandbox: Sandbox) -> Cells:
    """The cells north and south, each with a site of that name and two published gateways."""
    cells = Cells(sandbox)
    cells.start_cells()
    return cells


@pytest.fixture(scope="session")
def session_cluster(pytestconfig: pytest.Config) -> Iterator[Cluster]:
    with Sandbox(pytestconfig.getoption("keep_files")) as sandbox:
        with sandbox.enter_namespaces():
            cluster = Cluster(sandbox)
            cluster.start_cluster()
            cluster.start_gateways()
        yield cluster


@pytest.fixture
def shared_cluster(request: pytest.FixtureRequest, session_cluster: Cluster) -> Iterator[Cluster]:
    """A `site` that the worker's tests share: inject no faults, and use IDs of your own."""
    sandbox = session_cluster.sandbox
    request.node.stash.setdefault(SANDBOXES, []).append(sandbox)
    with sandbox.enter_namespaces(), sandbox.scope_processes():
        directory = sandbox.directory / sandbox.create_name("test")
        directory.mkdir()
        with chdir(directory):
            yield session_cluster


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--keep-files", action="store_true", help="keep each sandbox's directory")
    group = parser.getgroup("test_promises.py")
    group.addoption("--seed", type=int, default=1, help="selects the faults and the decisions")
    group.addoption("--duration-s", type=int, default=40, help="the least duration of the faults")
    group.addoption("--fleet-size", type=int, default=60, help="simulated robots in each cell")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Adds the end of each process's log to the report of a failure."""
    report = yield
    for sandbox in item.stash.get(SANDBOXES, []) if report.failed else []:
        for log_file in sorted(sandbox.directory.glob("*.log")):
            tail = log_file.read_text(errors="replace")[-LOG_TAIL_SIZE:]
            report.sections.append((str(log_file), tail))
    return report
