"""`qlease robot list --at`, and the stream of `qlease audit list --follow`."""

import json
import subprocess
import time
import urllib.request
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import Any

from .harness import Cells, Cluster, Console, Operator, Sandbox, run_command, wait_until
from .harness.http import OPENER
from .harness.process import Process
from .test_pruning import archive_and_prune, revoke_robots
from .test_restore import kill_replicas

History = list[tuple[str, Any]]


def read_time() -> str:
    """Returns a time that the next decision's millisecond follows."""
    now = datetime.now(UTC).isoformat()
    time.sleep(0.002)
    return now


def record_changes(operator: Operator, *commands: str) -> History:
    """Returns a time after each of `commands`, with the robots that `robot list` then printed."""
    history = []
    for command in commands:
        operator.submit_change(command)
        history.append((read_time(), operator.read_json("robot list")))
    return history


def check_history(operator: Operator, history: History, *options: object) -> None:
    for past_time, robots in history:
        assert operator.read_json("robot list --at", past_time, *options) == robots


def follow_events(operator: Operator, *options: object) -> Process:
    return operator.start_qlease("audit list --follow --output json", *options)


def wait_for_events(process: Process, count: int, event_type: str = "entry") -> list[Any]:
    def read_events() -> list[Any]:
        lines = process.read_log().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["type"] == event_type]

    wait_until(lambda: len(read_events()) >= count, f"{count} events of type {event_type}")
    return read_events()


def test_past_robots_equal_the_listings_of_their_time(cluster: Cluster) -> None:
    cluster.create_site("south")
    history: History = [(read_time(), [])]
    cluster.import_robots(["amr-1", "amr-2", "amr-3", "amr-4"], labels="vendor=acme")
    history += record_changes(
        cluster,
        "robot revoke amr-1 amr-2",
        "robot admit amr-3 --to-zone aisle",
        "robot reinstate amr-1",
    )
    check_history(cluster, history)
    archive_and_prune(cluster, "first")
    middle = record_changes(
        cluster,
        "robot revoke spare --block-unknown",
        "robot move amr-1 --to-site south --to-zone dock",
        "robot retire amr-2",
    )
    check_history(cluster, middle)
    result = cluster.run_qlease("robot list --at", history[1][0], check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "precedes the last pruning" in result.stderr
    # The cluster supplies what follows the archive.
    check_history(cluster, history + middle, "--archive", "first")
    cluster.run_qlease("backup create --out state")
    archive_and_prune(cluster, "second")
    late = record_changes(cluster, "robot revoke amr-3", "robot revoke amr-1", "robot revoke amr-4")
    check_history(cluster, late)
    console = Console(cluster)
    for past_time, robots in late:
        page = console.call_api(f"/robots?at={past_time.replace('+00:00', 'Z')}")[1]
        assert page["robots"] == [robot | {"mode": "unknown"} for robot in robots]
    selected = cluster.read_json("robot list --site north --zone aisle --at", late[0][0])
    assert [robot["id"] for robot in selected] == ["amr-3"]
    assert "future" in cluster.run_qlease("robot list --at 2999-01-01", check=False).stderr
    cluster.run_qlease("audit export --out third")

    kill_replicas(cluster)

    def list_offline(past_time: str, *files: str) -> subprocess.CompletedProcess[str]:
        options = [
            "--trust-bundle",
            cluster.trust_bundle_file,
            "--output=json",
            "--archive",
            *files,
        ]
        return run_command(
            cluster.program, "robot", "list", "--at", past_time, *options, check=False
        )

    for past_time, robots in history + middle + late:
        assert json.loads(list_offline(past_time, "first", "second", "third").stdout) == robots
    assert "the archive ends at" in list_offline(late[0][0], "first").stderr
    assert "precedes the state" in list_offline(middle[0][0], "state").stderr
    assert "missing" in list_offline(late[0][0], "first", "third").stderr


def test_past_robots_honour_end_times(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2"])
    end = datetime.fromtimestamp(int(time.time()) + 8, UTC)
    cluster.submit_change("robot admit amr-1 --to-zone aisle --until", end.isoformat())
    cluster.submit_change("robot set-end amr-2 --until", end.isoformat())
    wait_until(lambda: datetime.now(UTC) > end, "the end has passed")
    cluster.submit_change("robot set-end amr-2 --until 1d")
    for offset_s, expected in [
        (-0.001, [("active", ["dock", "aisle"]), ("active", ["dock"])]),
        (0, [("active", ["dock"]), ("expired", ["dock"])]),
    ]:
        past_time = datetime.fromtimestamp(end.timestamp() + offset_s, UTC).isoformat()
        robots = cluster.read_json("robot list --at", past_time)
        assert [(robot["status"], robot["zones"]) for robot in robots] == expected
    assert cluster.read_json("robot list --site north --zone aisle --at", end.isoformat()) == []


def test_stream_has_one_event_for_each_robot_and_resumes_at_any_of_them(cluster: Cluster) -> None:
    robot_ids = [f"amr-{number:03}" for number in range(500)]
    cluster.import_robots(robot_ids)
    decisions = cluster.read_json("audit list --from 1")
    earlier_count = sum(len(decision["entries"]) for decision in decisions)
    first = follow_events(cluster, "--from", len(decisions) + 1, "--cursor-file", "cursor")
    whole = follow_events(cluster)
    revoke_robots(cluster, *robot_ids)
    events = wait_for_events(whole, earlier_count + 500)[earlier_count:]
    assert [(event["action"], event["robot_id"], event["result"]) for event in events] == [
        ("revoke", robot_id, "applied") for robot_id in robot_ids
    ]
    assert wait_for_events(first, 500) == events
    wait_until(lambda: Path("cursor").exists(), "the cursor is stored")
    first.kill_process()

    kill_replicas(cluster)
    wait_for_events(whole, 1, "outage")
    resumed = follow_events(cluster, "--after", events[199]["cursor"])
    cluster.start_replicas()
    cluster.submit_change("robot reinstate amr-007")
    events = wait_for_events(whole, earlier_count + 501)[earlier_count:]
    assert wait_for_events(resumed, 301) == events[200:]
    assert wait_for_events(follow_events(cluster, "--cursor-file", "cursor"), 1) == events[500:]
    one_robot = wait_for_events(follow_events(cluster, "--from", 1, "--robot", "amr-007"), 3)
    assert [event["action"] for event in one_robot] == ["enrol", "revoke", "reinstate"]

    count = archive_and_prune(cluster, "archive")
    behind = follow_events(cluster, "--after", events[199]["cursor"])
    assert f"{events[0]['sequence']} to {count}" in wait_for_events(behind, 1, "gap")[0]["message"]
    assert wait_for_events(behind, 1)[0]["action"] == "prune_log"
    result = cluster.run_qlease("audit list --follow --after 000000000000.1.0.0", check=False)
    assert "belongs to no selected cell" in result.stderr


def test_stream_has_the_refused_requests(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    removed, viewer = cluster.add_operator("eva"), cluster.add_operator("sam", role="viewer")
    cluster.submit_change("operator remove eva")
    follower = follow_events(viewer)
    assert removed.submit_change("robot revoke amr-1", check=False).returncode == 3
    events = wait_for_events(follower, 1, "refusal")
    assert all("any longer" in event["error"] and event["key"] for event in events)
    assert any(event["is_confirmed"] for event in events)

    assert viewer.submit_change("site create west", check=False).returncode == 3

    def find_refusal(process: Process) -> Any:
        refusals = wait_for_events(process, 1, "refusal")
        return next((event for event in refusals if event["operator"] == "sam"), None)

    wait_until(lambda: find_refusal(follower), "the viewer's decision is reported")
    assert find_refusal(follower)["request"] == "decision"
    resumed = follow_events(viewer, "--after", events[-1]["cursor"])
    wait_until(lambda: find_refusal(resumed), "the refusal is reported after a resumption")
    assert cluster.replicas[0].read_metric("qlease_replica_refused_requests_total")
    assert "refused a request" in cluster.replicas[0].read_log()
    # A collector whose own key is removed must not wait silently.
    cluster.submit_change("operator remove sam")
    assert follower.wait_for_exit() == 3


def test_past_robots_and_the_stream_cover_all_cells(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    cells["north"].import_robots(["amr-1", "amr-2"])
    cells["south"].import_robots(["amr-3"])
    history = record_changes(
        cells,
        "robot revoke amr-2",
        "robot move amr-1 amr-2 --to-site south --to-zone dock",
        "robot revoke amr-1 amr-3",
    )
    check_history(cells, history)
    cells.run_qlease("audit export --out {cell}.archive")
    check_history(cells, history, "--archive", "{cell}.archive")
    in_south = cells.read_json("robot list --site south --at", history[0][0])
    assert [robot["id"] for robot in in_south] == ["amr-3"]

    count = sum(len(decision["entries"]) for decision in cells.read_json("audit list --from 1"))
    events = wait_for_events(follow_events(cells, "--from", 1), count)
    console = Console(cells)
    request = urllib.request.Request(
        f"{console.url}/api/v1/audit/events?after={events[4]['cursor']}",
        headers={"Authorization": f"Bearer {console.token_file.read_text().strip()}"},
    )
    with OPENER.open(request, timeout=60) as response:
        resumed = list(islice(map(json.loads, response), count - 5))

    def list_positions(some_events: list[Any]) -> list[tuple[str, int, int]]:
        return sorted((event["cell"], event["sequence"], event["index"]) for event in some_events)

    assert list_positions(resumed) == list_positions(events[5:])
    assert {event["cell"] for event in events} == {"north", "south"}
