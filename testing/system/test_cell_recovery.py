"""Restores a cell from a backup that lacks moves between cells."""

import shutil

from .harness import Cells, Cluster


def restore_cell(cell: Cluster, backup_file: str) -> None:
    """Replaces the cell with a new cluster at the same addresses."""
    for server in *cell.replicas, *cell.gateways:
        server.kill_process()
    old_bundle_file = cell.trust_bundle_file.rename(cell.directory / "lost-bundle.toml")
    (cell.directory / "genesis.bin").unlink()
    cell.replicas = [cell.create_replica(index, f"restored-{index}") for index in range(7)]
    cell.run_qlease(
        "init cluster --assume-no-later-revocations --replica",
        *(replica.directory / "replica.pub" for replica in cell.replicas),
        f"--out-dir={cell.directory}",
        f"--backup={backup_file}",
        f"--backup-trust-bundle={old_bundle_file}",
    )
    for replica in cell.replicas:
        cell.initialize_replica(replica)
    cell.start_replicas()
    for gateway in cell.gateways:
        gateway.start_process()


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
    assert (
        north.get_robot_statuses()["leaving"] == south.get_robot_statuses()["leaving"] == "active"
    )
    assert south.run_qlease("cell reconcile --yes", check=False).returncode == 2
    moves = cells.read_json("cell reconcile --cell south --yes")
    assert [(move["id"], move["has_departed"]) for move in moves] == [
        ("arriving", False),
        ("leaving", True),
    ]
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
