"""Fixtures. `.ci/run integrations` installs and builds what these tests run."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Workspace, run_cluster


@pytest.fixture(scope="session")
def operator_config(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with run_cluster(tmp_path_factory.mktemp("dev")) as path:
        yield path


@pytest.fixture
def workspace(
    tmp_path_factory: pytest.TempPathFactory, operator_config: Path
) -> Iterator[Workspace]:
    # The name is short because a Unix socket path has at most 107 bytes.
    with Workspace(tmp_path_factory.mktemp("test"), operator_config) as workspace:
        yield workspace
