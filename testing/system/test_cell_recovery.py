"""Restores a cell from a backup that lacks moves between cells."""

import re
import shutil
from subprocess import CompletedProcess

import pytest

from .harness import Cells, Cluster, Operator, Sandbox, wait_until


def create_restored_genesis(
    cell: Cluster, backup_file: str, *options: str
) -> CompletedProcess[str]:
    return cell.run_qlease(
        "init cluster",
        *options,
        "--replica",
        *(replica.directory / "replica.pub" for replica in cell.replicas),
        f"--out-dir={cell.directory}",
        f"--backup={backup_file}",
        f"--backup-trust-bundle={cell.directory / 'lost-bundle.toml'}",
        check=False,
    )


def restore_cell(
    cell: Cluster, backup_file: str, keeps_active_robots: bool = True, name: str = "restored"
) -> bool:
    """Replaces the cell with a new cluster at the same addresses.

    Returns whether the restore needed `--with-other-cells`.
    """
    for server in *cell.replicas, *cell.gateways:
        server.kill_process()
    cell.trust_bundle_file.rename(cell.directory / "lost-bundle.toml")
    (cell.directory / "genesis.bin").unlink()
    cell.replicas = [cell.create_replica(index, f"{name}-{index}") for index in range(7)]
    options = ["--assume-no-later-revocations"] if keeps_active_robots else []
    result = create_restored_genesis(cell, backup_file, *options)
    needs_option = result.returncode != 0 and "--with-other-cells" in result.stderr
    if needs_option:
        result = create_restored_genesis(cell, backup_file, *options, "--with-other-cells")
    assert result.returncode == 0, result
    for replica in cell.replicas:
        cell.initialize_replica(replica)
    cell.start_replicas()
    for gateway in cell.gateways:
        gateway.start_process()
    return needs_option


def reconcile_cell(cells: Cells, name: str) -> list[tuple[str, str]]:
    """Returns the ID and the kind of each lost move."""
    moves = cells.read_json("cell reconcile --yes --cell", name)
    return [(move["id"], move["kind"]) for move in moves]


def assert_reconciliation_required(operator: Operator, command: str) -> None:
    result = operator.submit_change(command, check=False)
    assert result.returncode != 0 and "cell reconcile" in result.stdout + result.stderr, result


def list_reconciliation_hints(operator: Operator) -> list[str]:
    """Returns each cell that `status`, and then `doctor`, says to reconcile."""
    results = [
        operator.run_qlease("status"),
        operator.run_qlease("doctor", operator.config_file, check=False),
    ]
    output = "".join(result.stdout + result.stderr for result in results)
    return re.findall(r"not reconciled.*`qlease cell reconcile --cell (\w+)`", output)


def test_restored_cell_repeats_the_moves_that_its_backup_lacks(cells: Cells) -> None:
    north, south = cells["north"], cells["south"]
    (agent,) = north.start_agents("arriving")
    south.import_robots(["leaving", "returning", "staying"])
    north.import_robots(["earlier", "visiting"])
    cells.submit_change("robot move earlier --to-site south --to-zone dock")
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move arriving visiting --to-site south --to-zone dock")
    agent.wait_for_site("south")
    cells.submit_change("robot move leaving returning visiting --to-site north --to-zone dock")
    cells.submit_change("robot move returning --to-site south --to-zone dock")

    restore_cell(south, "south.archive")
    assert set(south.get_robot_statuses().values()) == {"revoked"}
    assert south.run_qlease("cell reconcile --yes", check=False).returncode == 2
    assert reconcile_cell(cells, "south") == [("arriving", "arrival"), ("leaving", "departure")]
    assert south.get_robot_statuses() == {
        "arriving": "revoked",
        "earlier": "active",
        "leaving": "departed",
        "returning": "active",
        "staying": "active",
    }
    assert cells.read_json("cell reconcile --cell south --yes") == []

    # The robot keeps its key, and needs only what every robot of a restored cluster does.
    cells.submit_change("robot reinstate arriving")
    cells.submit_change("robot admit arriving --to-zone dock")
    shutil.copy(south.trust_bundle_file, agent.directory / "trust-bundle.toml")
    agent.wait_for_site("south")
    cells.submit_change("cell register")
    cells.submit_change("robot move arriving --to-site north --to-zone dock")
    agent.wait_for_site("north")
    cells.submit_change("robot move leaving --to-site south --to-zone dock")
    assert south.get_robot_statuses()["leaving"] == "active"


def test_restored_cell_reinstates_no_robot_before_its_reconciliation(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    north, south = cells["north"], cells["south"]
    south.import_robots(["leaving", "staying"])
    cells.submit_change("cell register")
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move leaving --to-site north --to-zone dock")
    restore_cell(south, "south.archive", keeps_active_robots=False)

    assert_reconciliation_required(south, "robot reinstate leaving")
    assert list_reconciliation_hints(cells) == ["south"] * 2
    assert list_reconciliation_hints(south) == ["NAME"] * 2
    assert_reconciliation_required(cells, "robot reinstate --site south")
    assert_reconciliation_required(cells, "robot move staying --to-site north --to-zone dock")
    assert_reconciliation_required(cells, "site move south --to-cell north --prepare")
    result = south.run_qlease("cell reconcile --yes", check=False)
    assert result.returncode == 2 and "--skip-cluster" in result.stderr
    north.cut_wan()
    assert cells.run_qlease("cell reconcile --cell south --yes --timeout 2", check=False).returncode
    assert_reconciliation_required(cells, "robot reinstate leaving --cell south")
    north.restore_wan()
    assert south.get_robot_statuses() == {"leaving": "revoked", "staying": "revoked"}

    cells.run_qlease("cell reconcile --cell south --yes")
    assert list_reconciliation_hints(cells) == []
    south.cut_wan()
    for replica in south.replicas:
        replica.kill_process()
    south.start_replicas()
    south.submit_change("robot reinstate --site south")
    assert south.get_robot_statuses() == {"leaving": "departed", "staying": "active"}

    # Each restore needs its own reconciliation, which can skip a cell that no longer exists.
    south.run_qlease("backup create --out second.archive")
    restore_cell(south, "second.archive", keeps_active_robots=False, name="second")
    assert_reconciliation_required(south, "robot reinstate staying")
    south.run_qlease(
        "cell reconcile --yes --skip-cluster", north.read_json("cell list")[0]["cluster_id"]
    )
    south.submit_change("robot reinstate staying")


def test_lost_arrival_keeps_its_end_time_and_proxied_mark(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    north, south = cells["north"], cells["south"]
    north.import_robots(["vehicle"])
    cells.submit_change("robot set-end vehicle --until 90d")
    cells.submit_change("robot set-proxied vehicle")
    (expected,) = cells.read_json("robot list vehicle")
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move vehicle --to-site south --to-zone dock")
    restore_cell(south, "south.archive", keeps_active_robots=False)

    cells.run_qlease("cell reconcile --cell south --yes")
    cells.submit_change("robot reinstate vehicle")
    (robot,) = south.read_json("robot list vehicle")
    assert (robot["status"], robot["zones"]) == ("active", [])
    assert (robot.get("until"), robot.get("proxied")) == (expected["until"], True)


def test_reconciliation_follows_a_move_between_two_other_cells(sandbox: Sandbox) -> None:
    """One such move is unfinished, and the target of the other is restored too.

    The backups precede the registration of the cells.
    """
    cells = Cells(sandbox, ["east", "north", "south"])
    cells.start_cells(gateway_count=0)
    east, north, south = cells["east"], cells["north"], cells["south"]
    south.import_robots(["finished", "unfinished"])
    south.run_qlease("backup create --out south.archive")
    east.run_qlease("backup create --out east.archive")
    cells.submit_change("robot move finished unfinished --to-site north --to-zone dock")
    cells.submit_change("robot move finished --to-site east --to-zone dock")
    restore_cell(east, "east.archive", keeps_active_robots=False)
    move = cells.start_change("robot move unfinished --to-site east --to-zone dock")
    wait_until(lambda: north.get_robot_statuses()["unfinished"] == "departed", "the departure", 60)
    move.kill_process()
    restore_cell(south, "south.archive", keeps_active_robots=False)

    assert_reconciliation_required(cells, "robot reinstate finished --cell south")
    cells.run_qlease("cell reconcile --cell south --yes")
    assert south.get_robot_statuses() == {"finished": "departed", "unfinished": "departed"}
    cells.run_qlease("cell reconcile --cell east --yes")
    cells.run_qlease("decision resend")
    assert east.get_robot_statuses() == {"finished": "revoked", "unfinished": "active"}


def test_robot_that_returned_changed_is_not_restored_from_the_backup(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    south, new_key_hash = cells["south"], "ab" * 32
    south.import_robots(["ending", "rekeyed", "revoked", "unchanged"])
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move --site south --to-site north --to-zone dock")
    cells.submit_change("robot set-end ending --until 90d")
    cells.submit_change("robot rotate-key rekeyed --key-hash", new_key_hash)
    cells.submit_change("robot revoke revoked")
    (expected,) = cells.read_json("robot list ending")
    cells.submit_change("robot move --site north --to-site south --to-zone dock")
    restore_cell(south, "south.archive")

    moves = cells.read_json("cell reconcile --cell south --yes")
    assert [move["id"] for move in moves] == ["ending", "rekeyed", "revoked"]
    ending, rekeyed, *_ = robots = south.read_json("robot list")
    assert [robot["status"] for robot in robots] == ["revoked", "revoked", "revoked", "active"]
    assert (ending["until"], rekeyed["key_hash"]) == (expected["until"], new_key_hash)
    cells.submit_change("robot set-end unchanged --until 1d")
    assert cells.read_json("cell reconcile --cell south --yes") == []


@pytest.mark.parametrize("keeps_active_robots", [True, False])
@pytest.mark.parametrize("is_registered", [True, False])
def test_robot_that_left_is_never_active_in_the_restored_cell(
    sandbox: Sandbox, is_registered: bool, keeps_active_robots: bool
) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    south = cells["south"]
    south.import_robots(["leaving", "staying", "suspect"])
    if is_registered:
        cells.submit_change("cell register")
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move leaving --to-site north --to-zone dock")
    needs_option = restore_cell(south, "south.archive", keeps_active_robots)

    assert set(south.get_robot_statuses().values()) == {"revoked"}
    assert_reconciliation_required(south, "robot reinstate leaving")
    assert needs_option != is_registered
    south.submit_change("robot revoke suspect")
    expected = {
        "leaving": "departed",
        "staying": "active" if keeps_active_robots else "revoked",
        "suspect": "revoked",
    }
    for expected_moves in [("leaving", "departure")], []:
        assert reconcile_cell(cells, "south") == expected_moves
        assert south.get_robot_statuses() == expected


def test_delayed_activation_does_not_apply_after_the_reconciliation(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    north, south = cells["north"], cells["south"]
    south.import_robots(["amr"])
    south.run_qlease("backup create --out south.archive")
    move = cells.start_change("robot move amr --to-site north --to-zone dock")
    # The client then only waits for the end of the leases.
    wait_until(
        lambda: "itinerary" in north.run_qlease("audit list").stdout, "the stored itinerary", 60
    )
    move.pause_process()
    restore_cell(south, "south.archive")
    reconcile_cell(cells, "south")
    move.resume_process()
    move.wait_for_exit()

    statuses = [cell.get_robot_statuses()["amr"] for cell in (north, south)]
    assert sorted(statuses) == ["active", "departed"]


def test_robot_that_left_with_a_new_key_by_a_third_cell_stays_revoked(sandbox: Sandbox) -> None:
    cells = Cells(sandbox, ["east", "north", "south"])
    cells.start_cells(gateway_count=0)
    south = cells["south"]
    south.import_robots(["amr"])
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot rotate-key amr --key-hash", "ab" * 32)
    for site in "north", "east":
        cells.submit_change("robot move amr --to-zone dock --to-site", site)
    restore_cell(south, "south.archive")

    # Only north has registered east.
    partial = cells.copy_operator("partial")
    partial.run_qlease("cell remove east")
    result = partial.run_qlease("cell reconcile --cell south --yes", check=False)
    assert result.returncode == 2 and "--skip-cluster" in result.stderr
    assert reconcile_cell(cells, "south") == [("amr", "ambiguous")]
    assert reconcile_cell(cells, "south") == []
    assert south.get_robot_statuses() == {"amr": "revoked"}


def test_robot_that_another_cell_retired_and_released_stays_revoked(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    north, south = cells["north"], cells["south"]
    north.import_robots(["reused"])
    cells.submit_change("robot retire reused")
    cells.submit_change("robot release reused")
    south.import_robots(["released", "replaced", "reused"])
    south.run_qlease("backup create --out south.archive")
    cells.submit_change("robot move released replaced --to-site north --to-zone dock")
    for action in "revoke", "retire", "release":
        north.submit_change(f"robot {action} released replaced")
    north.import_robots(["replaced"])
    restore_cell(south, "south.archive")

    for expected_moves in [("released", "released"), ("replaced", "released")], []:
        assert reconcile_cell(cells, "south") == expected_moves
        expected = {"released": "revoked", "replaced": "revoked", "reused": "active"}
        assert south.get_robot_statuses() == expected
