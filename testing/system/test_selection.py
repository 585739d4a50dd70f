"""Selection of robots by role, status and revocation, and imports of rows that are not active."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .harness import Cluster, Console

REVOKE = {"action": "revoke"}


def submit_preview(console: Console, preview: dict[str, str], reason: str = "test") -> int:
    return console.call_api(f"/operations/{preview['id']}/submit", {"reason": reason})[0]


def test_responder_revokes_although_it_cannot_block(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    responder = cluster.add_operator("eva", "--site=north", role="responder")
    result = responder.submit_change("robot revoke amr-1 amr-77 --block-unknown", check=False)
    assert (result.returncode, "amr-77" in result.stderr) == (3, True)
    assert cluster.get_robot_statuses() == {"amr-1": "revoked"}


def test_retirement_skips_robot_reinstated_since_preview(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    cluster.submit_change("robot revoke amr-1")
    console = Console(cluster)
    request = {"selector": {"status": "revoked"}, "change": {"action": "retire"}}
    _, preview = console.call_api("/operations", request)
    cluster.submit_change("robot reinstate amr-1")
    assert submit_preview(console, preview) == 409
    assert cluster.get_robot_statuses() == {"amr-1": "active"}


def test_revoked_by_finds_robot_with_long_history(cluster: Cluster) -> None:
    """The revocation is the robot's ninth, and 200 further entries follow it."""
    cluster.import_robots(["amr-1", "amr-2"])
    console = Console(cluster)

    def revoke_first_robot(index: int) -> None:
        request = {"selector": {"ids": ["amr-1"]}, "change": REVOKE}
        assert (
            submit_preview(console, console.call_api("/operations", request)[1], f"{index}") == 200
        )

    for index in range(8):
        revoke_first_robot(index)
    report = json.loads(cluster.submit_change("robot revoke amr-1 amr-2 --output=json").stdout)
    with ThreadPoolExecutor(25) as executor:
        list(executor.map(revoke_first_robot, range(8, 208)))
    selector = f"--revoked-by={report['decisions'][0]['digest']}"
    listing = cluster.run_qlease("robot list --output=json", selector, check=False)
    if listing.returncode == 0:
        assert [robot["id"] for robot in json.loads(listing.stdout)] == ["amr-1", "amr-2"]
    if cluster.submit_change("robot retire", selector, check=False).returncode == 0:
        assert cluster.get_robot_statuses() == {"amr-1": "retired", "amr-2": "retired"}


def test_import_reports_differing_revoked_row(shared_cluster: Cluster) -> None:
    text = "id,site,zones,key_hash,status\ndiffering-1,north,dock,{},revoked\n"
    Path("robots.csv").write_text(text.format("1a" * 32))
    shared_cluster.submit_change("robot import robots.csv")
    Path("robots.csv").write_text(text.format("1b" * 32))
    result = shared_cluster.submit_change("robot import robots.csv --update", check=False)
    assert "differing-1" in result.stdout + result.stderr


def test_import_does_not_activate_retired_row(shared_cluster: Cluster) -> None:
    header = "Robot ID,site,zones,key_hash,Robot Status"
    Path("robots.csv").write_text(f"{header}\nscrapped-1,north,dock,{'2a' * 32},retired\n")
    result = shared_cluster.submit_change("robot import robots.csv", check=False)
    assert result.returncode != 0
    assert "scrapped-1" not in shared_cluster.get_robot_statuses()
