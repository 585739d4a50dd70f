"""Real agents whose robots move between cells."""

from .harness import Agent, Cells, assert_holds, wait_until


def get_statuses(cells: Cells) -> list[str | None]:
    return [cells[name].get_robot_statuses().get("amr-1") for name in ("north", "south")]


def carry_robot(cells: Cells, agent: Agent, site: str) -> None:
    """Starts the agent in the cell `site`, after a join with a token of that site."""
    agent.stop_process()
    agent.network = cells[site].network
    cells.submit_change(f"robot join-token create --site {site} --zone dock --out {site}.token")
    cells[site].run_qlease(f"agent join amr-1 --dir {agent.directory} --token-file {site}.token")
    agent.start_process()


def test_robot_moves_there_and_back_with_its_key_and_revocation(cells: Cells) -> None:
    (agent,) = cells["north"].start_agents("amr-1", site="north")
    (robot,) = cells.read_json("robot list")
    move = cells.start_change("robot move amr-1 --to-site south --to-zone aisle")
    wait_until(lambda: get_statuses(cells)[1] == "active", "south has activated the robot")
    assert not agent.has_lease()
    assert move.wait_for_exit() == 0
    (moved,) = cells.read_json("robot list")
    assert (moved["cell"], moved["key_hash"]) == ("south", robot["key_hash"])
    carry_robot(cells, agent, "south")
    agent.wait_for_lease()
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
    agent.wait_for_lease()

    cells.run_qlease("backup create --out {cell}.backup")
    cells.run_qlease("robot export --out robots.csv")
    assert cells.read_json("robot import robots.csv")["unchanged_count"] == 1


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
