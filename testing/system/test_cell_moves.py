"""Real agents whose robots move between cells."""

import shutil

import pytest

from .harness import Agent, Cells, Sandbox, assert_holds, wait_until


def get_statuses(cells: Cells) -> list[str | None]:
    return [cells[name].get_robot_statuses().get("amr-1") for name in ("north", "south")]


def carry_robot(cells: Cells, agent: Agent, site: str) -> None:
    """Restarts the agent in the building of the cell `site`."""
    agent.stop_process()
    agent.network = cells[site].network
    agent.start_process()


def test_robot_moves_there_and_back_with_its_key_and_revocation(cells: Cells) -> None:
    (agent,) = cells["north"].start_agents("amr-1", site="north")
    (robot,) = cells.read_json("robot list")
    move = cells.start_change("robot move amr-1 --to-site south --to-zone aisle")
    wait_until(lambda: get_statuses(cells)[1] == "active", "south has activated the robot")
    assert agent.get_site() != "north"
    assert move.wait_for_exit() == 0
    (moved,) = cells.read_json("robot list")
    assert (moved["cell"], moved["key_hash"]) == ("south", robot["key_hash"])
    agent.wait_for_site("south")
    carry_robot(cells, agent, "south")
    agent.wait_for_site("south")
    checks = cells.read_json("doctor", check=False)
    assert [check["result"] for check in checks if check["name"] == "duplicates"] == ["ok"]

    cells.submit_change("robot revoke amr-1")
    cells.submit_change("robot move amr-1 --to-site north --to-zone dock")
    assert get_statuses(cells) == ["revoked", "departed"]
    for replica in cells["north"].replicas:
        replica.kill_process()
    cells["north"].start_replicas()
    carry_robot(cells, agent, "north")
    assert_holds(lambda: not agent.has_lease(), "the revoked robot has no lease", 3)
    cells.submit_change("robot reinstate amr-1")
    agent.wait_for_site("north")

    cells.run_qlease("backup create --out {cell}.backup")
    cells.run_qlease("robot export --out robots.csv")
    assert cells.read_json("robot import robots.csv")["unchanged_count"] == 1


@pytest.mark.cores(3)
def test_robot_that_was_off_for_two_moves_needs_only_the_last_building(sandbox: Sandbox) -> None:
    cells = Cells(sandbox, ("north", "south", "west"))
    cells.start_cells(gateway_count=1)
    north, west = cells["north"], cells["west"]
    cells.submit_change("cell register")
    agent = north.create_agent("amr-1")
    north.submit_change("robot join-token create --site north --zone dock --out north.token")
    join_command = f"agent join amr-1 --dir {agent.directory} --token-file north.token"
    north.run_qlease(join_command)
    north.submit_change("robot approve --token-file north.token")
    agent.start_process()
    wait_until(lambda: list(agent.state_directory.glob("cell-*")), "the agent knows the cells")
    agent.kill_process()

    # With three replaced signers, the robot needs the source's epoch changes from the target.
    north.rotate_keys(1)
    for index in range(3):
        north.swap_replica(index)
    cells.submit_change("robot move amr-1 --to-site south --to-zone dock")
    cells["south"].rotate_keys(1)
    cells.submit_change("robot move amr-1 --to-site west --to-zone aisle")
    west.rotate_keys(2)
    west.cut_wan()
    carry_robot(cells, agent, "west")
    agent.wait_for_site("west")
    assert agent.has_full_speed(zone="aisle") and not agent.has_full_speed(zone="dock")

    # A start script repeats the first join.
    agent.kill_process()
    west.run_qlease(join_command)
    agent.start_process()
    agent.wait_for_site("west")
    assert agent.read_log().count("robot was moved to another cell") == 1
    west.run_qlease("agent doctor --config", agent.config_file)


def test_agent_finishes_a_switch_that_a_crash_has_interrupted(cells: Cells) -> None:
    (agent,) = cells["north"].start_agents("amr-1")
    agent.stop_process()
    state, before = agent.state_directory, agent.directory / "before"
    shutil.copytree(state, before)
    cells.submit_change("robot move amr-1 --to-site south --to-zone dock")
    agent.start_process()
    agent.wait_for_site("south")
    agent.stop_process()
    after = state.rename(agent.directory / "after")
    # These are the writes of a switch, in order.
    writes = ["cell-*", "current-cell.toml", "sites.copy.toml", "sites.toml", "newest-epoch.toml"]
    for write_count in range(1, len(writes) + 1):
        shutil.copytree(before, state)
        for pattern in writes[:write_count]:
            (path,) = after.glob(pattern)
            shutil.copy(path, state)
        agent.start_process()
        agent.wait_for_site("south")
        agent.kill_process()
        shutil.rmtree(state)
        # Once the switch is stored, it needs nothing from the source.
        if write_count == 1:
            cells["north"].gateways[0].kill_process()
            cells["north"].gateways[1].kill_process()


def test_former_cell_cannot_take_a_robot_back_with_an_old_certificate(cells: Cells) -> None:
    (agent,) = cells["north"].start_agents("amr-1")
    south = cells["south"]
    cells.submit_change("robot move amr-1 --to-site south --to-zone dock")
    agent.wait_for_site("south")
    for replica in south.replicas:
        replica.stop_process()
        shutil.copytree(replica.directory / "data", replica.directory / "old-data")
    south.start_replicas()
    cells.submit_change("robot move amr-1 --to-site north --to-zone dock")
    agent.wait_for_site("north")
    agent.kill_process()
    cells.submit_change("robot revoke amr-1")

    # All of south forgets the return, so it serves the first certificate and leases for the key.
    for server in [*south.replicas, *south.gateways]:
        server.kill_process()
    for replica in south.replicas:
        shutil.rmtree(replica.directory / "data")
        (replica.directory / "old-data").rename(replica.directory / "data")
    south.start_replicas()
    for gateway in south.gateways:
        gateway.start_process()
    assert get_statuses(cells) == ["revoked", "active"]
    agent.start_process()
    agent.wait_for_log("precedes the grant")
    assert_holds(lambda: not agent.has_lease(), "the revoked robot has no lease", 3)


def test_site_operator_moves_a_robot_only_to_a_registered_cell(cells: Cells) -> None:
    cells["north"].import_robots(["amr-1"])
    directory = cells.sandbox.directory / "mover"
    cells.run_qlease("keygen operator --out-dir", directory)
    role = "--role site-operator --site north,south"
    cells.submit_change(f"operator add mover --public-key {directory}/operator.pub {role}")
    mover = cells.copy_operator("mover", key_file=str(directory / "operator.key"))
    move = "robot move amr-1 --to-site south --to-zone dock"
    result = mover.submit_change(move, check=False)
    assert result.returncode == 3 and "qlease cell register" in result.stderr
    assert get_statuses(cells) == ["active", None]
    assert "registered cells" in cells.run_qlease("doctor", check=False).stdout
    cells.submit_change("cell register")
    assert "registered cells" not in cells.run_qlease("doctor", check=False).stdout
    assert set(cells.read_json("site gateways")) == {"north", "south"}
    mover.submit_change(move)
    assert get_statuses(cells) == ["departed", "active"]


def test_resend_finishes_a_move_whose_client_and_source_were_killed(cells: Cells) -> None:
    north = cells["north"]
    north.import_robots(["amr-1"], "north")
    move = cells.start_change("robot move amr-1 --to-site south --to-zone dock")
    wait_until(lambda: north.get_robot_statuses()["amr-1"] == "departed", "the departure")
    move.kill_process()
    for replica in north.replicas:
        replica.kill_process()
    assert cells.run_qlease("decision resend --timeout 2", check=False).returncode == 4
    assert cells["south"].get_robot_statuses() == {"amr-1": "incoming"}
    north.start_replicas()
    cells.submit_change("robot revoke amr-1")
    cells.run_qlease("decision resend")
    assert get_statuses(cells) == ["departed", "revoked"]
    assert "No decision is pending" in cells.run_qlease("decision resend --moves").stdout


def test_move_keeps_the_terms_and_survives_pruning(cells: Cells) -> None:
    def prune_cells(name: str) -> None:
        cells.run_qlease(f"audit export --out {name}-{{cell}}.archive")
        cells.submit_change(f"audit prune --archive {name}-{{cell}}.archive")

    def read_terms() -> list[tuple[str, bool]]:
        robots = cells.read_json("robot list")
        return [(robot["until"], robot.get("proxied", False)) for robot in robots]

    north = cells["north"]
    (agent,) = north.start_agents("amr-1")
    agent.stop_process()
    north.import_robots(["amr-2"])
    cells.submit_change("robot set-end amr-1 amr-2 --until 90d")
    cells.submit_change("robot set-proxied amr-2")
    expected = read_terms()
    assert all(end for end, _ in expected) and [mark for _, mark in expected] == [False, True]
    move = cells.start_change("robot move amr-1 amr-2 --to-site south --to-zone dock")
    wait_until(lambda: get_statuses(cells)[0] == "departed", "the departure")
    move.kill_process()
    prune_cells("first")
    cells.run_qlease("decision resend")
    assert get_statuses(cells) == ["departed", "active"] and read_terms() == expected
    prune_cells("second")
    for server in *cells["south"].replicas, *cells["south"].gateways:
        server.kill_process()
        server.start_process()
    agent.start_process()
    agent.wait_for_site("south")
