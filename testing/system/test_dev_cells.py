"""`qlease dev --cells`."""

import os
import signal
import tomllib
from pathlib import Path

from .harness import QLEASE, Operator, Process, Sandbox, assert_holds, run_command, wait_until


def start_dev(sandbox: Sandbox, expected_figures: str, *options: str) -> Process:
    command = QLEASE, "dev", "--robots=12", f"--data-dir={sandbox.directory}/data", *options
    dev = sandbox.start_process(sandbox.create_name("dev"), *command)
    dev.wait_for_log(expected_figures, 120)
    return dev


def list_process_ids(pattern: str) -> list[int]:
    return list(map(int, run_command("pgrep --full", pattern, check=False).stdout.split()))


def test_cells_are_independent_and_restart(sandbox: Sandbox) -> None:
    dev = start_dev(sandbox, "normal 12  conservative 0", "--cells")
    config = tomllib.loads(Path("data/operator.toml").read_text())
    sites_by_cell = {name: list(cell["gateways"]) for name, cell in config["cells"].items()}
    assert sites_by_cell == {"north": ["north"], "south": ["south"]}
    # `dev` itself, the fleet, and seven replicas and two gateways in each cell.
    assert len(list_process_ids(f"{sandbox.directory}/data")) == 20
    south = Operator(sandbox, QLEASE, Path("data/cells/south/operator.toml"))
    assert len(south.get_robot_statuses()) == 4

    for process_id in list_process_ids(f"{sandbox.directory}/data/cells/north/replica-"):
        os.kill(process_id, signal.SIGKILL)
    dev.wait_for_log("normal 4  conservative 8")
    assert_holds(lambda: dev.read_log().splitlines()[-1].startswith("normal 4 "), "south", 3)
    south.submit_change("robot revoke south-0000")
    assert dev.stop_process() == 0
    assert not list_process_ids(f"{sandbox.directory}/data")
    assert not Path("data/operator.toml").exists()

    start_dev(sandbox, "normal 11  conservative 1")
    assert tomllib.loads(Path("data/operator.toml").read_text()) == config
    assert south.get_robot_statuses()["south-0000"] == "revoked"


def test_directory_of_one_cluster_refuses_cells(sandbox: Sandbox) -> None:
    dev = sandbox.start_process("dev", QLEASE, "dev", "--robots=1", "--data-dir=data")
    wait_until(Path("data/operator.toml").exists, "the cluster is ready", 120)
    assert dev.stop_process() == 0
    result = run_command(QLEASE, "dev", "--cells", "--data-dir=data", check=False)
    assert result.returncode == 1
    assert "has one cluster for all sites" in result.stderr
    assert not Path("data/cells").exists()
