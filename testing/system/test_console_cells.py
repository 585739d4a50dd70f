"""One console for all cells, also while their WAN is cut."""

import csv
import json
import os
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

from .harness import Cells, Console, Operator, Sandbox, assert_holds, wait_until
from .harness.assertions import assert_figure
from .harness.http import OPENER, send_http_request

DELIVERY_DURATION_MAX_S = 15
PUBLIC_URL = "https://console.example"


def start_cells(sandbox: Sandbox, *names: str) -> Cells:
    """Each cell has three robots, such as n-1 to n-3 in north, and no gateway."""
    cells = Cells(sandbox, names)
    cells.start_cells(gateway_count=0)
    for name in names:
        cells[name].import_robots(f"{name[0]}-{number}" for number in (1, 2, 3))
    return cells


def read_api(console: Console, path: str, body: object = None) -> Any:
    status, result = console.call_api(path, body)
    assert status == 200, result
    return result


def wait_for_silent_cells(console: Console, *expected_names: str) -> None:
    def list_silent_cells() -> tuple[str, ...]:
        cells = read_api(console, "/overview")["cells"]
        return tuple(cell["name"] for cell in cells if cell["read_error"] or not cell["has_quorum"])

    wait_until(lambda: list_silent_cells() == expected_names, f"only {expected_names} are silent")


def preview_change(console: Console, action: str = "revoke", **selector: object) -> Any:
    return read_api(console, "/operations", {"selector": selector, "change": {"action": action}})


def submit_preview(console: Console, preview: Any) -> tuple[int, Any]:
    return console.call_api(f"/operations/{preview['id']}/submit", {"reason": "test"})


def list_revoked_ids(operator: Operator) -> list[str]:
    return [robot["id"] for robot in operator.read_json("robot list --status revoked")]


def list_missing_cells(result: Any) -> list[tuple[str, bool]]:
    return [(cell["cell"], cell["is_saved"]) for cell in result["missing_cells"]]


def add_operator(cells: Cells, name: str, *option_lists: str) -> Operator:
    directory = cells.sandbox.directory / name
    cells.run_qlease("keygen operator --out-dir", directory)
    for options in option_lists:
        cells.submit_change(f"operator add {name} --public-key {directory}/operator.pub {options}")
    return cells.copy_operator(name, key_file=str(directory / "operator.key"))


def open_response(console: Console, path: str) -> Any:
    headers = {"Authorization": f"Bearer {console.token_file.read_text().strip()}"}
    request = urllib.request.Request(f"{console.url}/api/v1{path}", headers=headers)
    return OPENER.open(request, timeout=60)


def read_events(console: Console, query: str = "") -> Iterator[dict[str, str]]:
    with open_response(console, f"/events{query}") as response:
        fields: dict[str, str] = {}
        for line in response:
            name, _, value = line.decode().strip().partition(":")
            if name:
                fields[name] = value.strip()
            elif fields:
                yield fields
                fields = {}


def test_removals_arrive_within_15_s_of_each_reconnection(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south", "west")
    north, south, west = cells.by_name.values()
    add_operator(cells, "rob", "--role viewer")
    console = Console(cells)

    def assert_delivery(cell_name: str, expected_ids: list[str]) -> None:
        cell = cells[cell_name]
        assert list_revoked_ids(cell) != expected_ids
        start_time = time.monotonic()
        cell.restore_wan()
        wait_until(lambda: list_revoked_ids(cell) == expected_ids, "the revocation arrives")
        wait_until(
            lambda: len(cell.read_json("operator list")["operators"]) == 1, "the removal arrives"
        )
        duration_s = time.monotonic() - start_time
        assert_figure(f"delivery to {cell_name} in s", duration_s, 0, DELIVERY_DURATION_MAX_S)

    south.cut_wan()
    west.cut_wan()
    preview = preview_change(console, ids=["n-1", "s-1", "w-1"])
    assert [robot["id"] for robot in preview["robots"]] == ["n-1"]
    assert (preview["robot_count"], preview["unverified_ids"]) == (3, ["s-1", "w-1"])
    assert list_missing_cells(preview) == [("south", True), ("west", True)]
    status, operation = submit_preview(console, preview)
    assert status in (503, 504) and operation["is_resending"]
    assert operation["cell_progress"] == {"north": "acknowledged", "south": None, "west": None}
    assert list_missing_cells(operation["report"]) == [("south", True), ("west", True)]
    assert list_revoked_ids(north) == ["n-1"]
    assert cells.submit_change("operator remove rob", check=False).returncode in (4, 5)
    wait_until(
        lambda: len(read_api(console, "/overview")["pending_operator_removals"]) == 2, "the alerts"
    )

    # The attempts for west, which stays cut, must not delay south.
    assert_delivery("south", ["s-1"])
    assert submit_preview(console, preview)[0] in (503, 504)

    console.process.kill_process()
    console = Console(cells)
    wait_until(
        lambda: any(
            "west" in operation["cells"]
            for operation in read_api(console, "/overview")["pending_operations"]
        ),
        "the new console names west",
    )
    assert_delivery("west", ["w-1"])
    alert_names = "pending_operations", "pending_operator_removals", "unread_operations"
    wait_until(
        lambda: not any(map(read_api(console, "/overview").get, alert_names)), "the alerts end"
    )
    assert cells.read_json("decision pending") == []


def test_no_response_hides_a_cut_cell(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    north, south = cells.by_name.values()
    console = Console(cells)
    wait_for_silent_cells(console)
    events = read_events(console)
    first_event_id = next(events)["id"]
    rows = csv.DictReader(open_response(console, "/decisions.csv").read().decode().splitlines())
    assert [row["cell"] for row in rows if row["action"] == "enrol"] == ["north"] * 3 + [
        "south"
    ] * 3
    assert console.call_api("/decisions?before=2")[0] == 400
    decisions = read_api(console, "/decisions?before=north:1,south:2")
    assert [(decision["cell"], decision["sequence"]) for decision in decisions] == [("south", 1)]
    assert console.call_api("/robots?cell=west")[0] == 400

    south.cut_wan()
    assert json.loads(next(events)["data"])["name"] == "south"
    wait_for_silent_cells(console, "south")
    south.submit_change("robot revoke s-3")
    page = read_api(console, "/robots?search=-3")
    assert [(robot["cell"], robot["status"]) for robot in page["robots"]] == [
        ("north", "active"),
        ("south", "active"),
    ]
    assert [bool(cell["read_error"]) for cell in page["cells"]] == [False, True]
    assert page["cells"][1]["sites_time_ms"] < page["cells"][0]["sites_time_ms"]
    assert read_api(console, "/robots/n-1")["unchecked_cells"] == ["south"]
    assert read_api(console, "/operator")["unchecked_cells"] == ["south"]
    assert not read_api(console, "/overview")["health"]["has_quorum"]
    for path in "/robots/s-1", "/robots/x-1", "/decisions", "/join-tokens", f"/decisions/{0:064}":
        status, error = console.call_api(path)
        assert status == 503 and "cell south" in error["message"], path
        assert console.call_api(f"{path}?cell=north")[0] == 200, path

    # North has the robot, but south may have another with its ID.
    by_id = preview_change(console, ids=["n-1"])
    assert submit_preview(console, by_id)[0] in (503, 504)
    status, operation = submit_preview(console, preview_change(console, search="-2"))
    assert (status, operation["state"]) == (409, "incomplete")
    assert list_missing_cells(operation["report"]) == [("south", True)]
    assert list_revoked_ids(north) == ["n-1", "n-2"]
    wait_until(lambda: read_api(console, "/overview")["pending_errors"], "an alert names it")
    lift = preview_change(console, "reinstate", ids=["n-2"], site="north")
    assert submit_preview(console, lift)[0] == 200

    south.restore_wan()
    wait_until(lambda: submit_preview(console, by_id)[0] == 200, "south has no such robot")
    wait_until(lambda: list_revoked_ids(cells) == ["n-1", "s-2", "s-3"], "the selector applies")
    expected_targets = [("north", "n-1"), ("north", "n-2"), ("north", "n-2")]
    expected_targets += [("south", "s-2"), ("south", "s-3")]
    for stream in events, read_events(console, f"?after={first_event_id}"):
        targets: list[tuple[str, str]] = []
        while ("south", "s-3") not in targets or len(targets) < len(expected_targets):
            if (event := next(stream)).get("event") == "decision":
                decision = json.loads(event["data"])
                # A resend can also commit its guard in south, and the rejected revocation of n-1.
                (entry,) = decision["entries"]
                if entry["result"] == "applied" and entry["action"] != "guard_removal":
                    targets.append((decision["cell"], entry["target"]))
        assert sorted(targets) == expected_targets


def test_approval_checks_every_cell_and_a_duplicate_raises_an_alert(cells: Cells) -> None:
    north, south = cells["north"], cells["south"]
    south.import_robots(["amr-1"])
    south.submit_change("robot revoke amr-1")
    console = Console(cells)
    terms = {"site": "north", "zones": ["dock"], "count": 5, "lifetime_s": 600}
    token = read_api(console, "/join-tokens", terms)
    assert [(item["id"], item["cell"]) for item in read_api(console, "/join-tokens")] == [
        (token["id"], "north")
    ]
    token_file = cells.sandbox.directory / "token"
    token_file.write_text(token["token_file"])
    token_file.chmod(0o600)
    join = f"agent join amr-1 --dir {north.create_agent('amr-1').directory} --token-file token"
    wait_until(lambda: north.read_json(join)["state"] == "waiting", "the robot waits")
    path, approval = f"/join-tokens/{token['id']}/approve?cell=north", {"robots": [{"id": "amr-1"}]}
    status, report = console.call_api(path, approval)
    assert (status, report["not_applied"][0]["message"]) == (409, "ID is revoked in cell south")

    south.cut_wan()
    wait_for_silent_cells(console, "south")
    status, error = console.call_api(path, approval)
    assert status == 503 and "cell south" in error["message"] and "--" not in error["message"]
    assert north.get_robot_statuses() == {}
    report = read_api(console, path, approval | {"skip_unreachable_cells": True})
    assert report["unchecked_cells"] == ["south"]
    # The last copy of the cut cell shows the conflict.
    (duplicate,) = wait_until(lambda: read_api(console, "/overview")["duplicates"], "the alert")
    assert duplicate["description"].endswith("active in cell north, and revoked in cell south")

    key_hash = os.urandom(32).hex()
    for cell, robot_id in (north, "n-9"), (south, "s-9"):
        enrol = f"robot enrol {robot_id} --site {cell.default_site} --zone dock --key-hash"
        cell.submit_change(enrol, key_hash)
    south.restore_wan()
    wait_until(lambda: read_api(console, "/overview")["duplicate_count"] == 2, "the key's alert")
    assert read_api(console, "/robots/s-9")["findings"][0]["code"] == "duplicate_key"
    page = read_api(console, "/robots?limit=1")
    assert [robot["cell"] for robot in page["robots"]] == ["north", "south"]
    assert read_api(console, f"/robots?cursor={page['next_cursor']}")["robots"][0]["id"] == "n-9"
    preview = preview_change(console, ids=["amr-1"])
    assert [robot["cell"] for robot in preview["robots"]] == ["north", "south"]
    wait_until(lambda: submit_preview(console, preview)[0] == 200, "both are revoked")
    south.submit_change("robot retire s-9")
    wait_until(lambda: not read_api(console, "/overview")["duplicates"], "the alerts end")


def test_responder_of_one_cell_succeeds_once_the_other_returns(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    console = Console(
        add_operator(cells, "floor", "--role responder --site north --read-all-sites")
    )
    overview = read_api(console, "/overview")
    assert [site["is_in_role"] for site in overview["sites"]] == [True, False]
    assert [cell["can_remove_trust"] for cell in overview["cells"]] == [True, False]
    assert submit_preview(console, preview_change(console, ids=["s-1"]))[0] == 409
    cells["south"].cut_wan()
    previews = []
    # The cut ends in another phase of each change's attempt.
    for robot_id in "n-1", "n-2", "n-3":
        previews.append(preview_change(console, ids=[robot_id]))
        assert submit_preview(console, previews[-1])[0] in (503, 504)
    cells["south"].restore_wan()
    wait_until(lambda: not read_api(console, "/overview")["pending_operations"], "the delivery")
    for preview in previews:
        status, operation = submit_preview(console, preview)
        assert status == 200, json.dumps(operation["report"])
    assert list_revoked_ids(cells) == ["n-1", "n-2", "n-3"]
    assert read_api(console, "/overview")["unread_operations"] == []


def test_missing_trust_bundle_fails_only_its_cell(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    cells["south"].trust_bundle_file.rename("bundle.toml")
    console = Console(cells)
    wait_for_silent_cells(console, "south")
    page = read_api(console, "/robots")
    assert (len(page["robots"]), page["cells"][1]["sites_time_ms"]) == (3, None)
    assert read_api(console, "/robots/n-1")["unchecked_cells"] == ["south"]
    for path in "/robots?cell=south", "/robots?site=south", "/sites/south/zones", "/decisions":
        assert console.call_api(path)[0] == 503, path
    status, operation = submit_preview(console, preview_change(console, ids=["n-1"]))
    assert (status, list_missing_cells(operation["report"])) == (409, [("south", False)])
    assert read_api(console, "/robots/n-1")["robot"]["status"] == "revoked"


def test_moved_robot_is_listed_once_and_raises_no_alert(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    console = Console(cells)
    change = {"action": "move", "site": "south", "zones": ["dock"]}
    preview = read_api(console, "/operations", {"selector": {"ids": ["n-1"]}, "change": change})
    assert submit_preview(console, preview)[0] == 200

    def list_records(query: str) -> list[tuple[str, str]]:
        robots = read_api(console, f"/robots?search=n-1{query}")["robots"]
        return [(robot["cell"], robot["status"]) for robot in robots]

    wait_until(lambda: list_records("") == [("south", "active")], "the search shows the move")
    assert list_records("&cell=north") == [("north", "departed")]
    assert read_api(console, "/robots/n-1")["robot"]["cell"] == "south"
    assert_holds(lambda: not read_api(console, "/overview")["duplicates"], "no alert", 2)
    assert submit_preview(console, preview_change(console, ids=["n-1"]))[0] == 200
    assert list_revoked_ids(cells["south"]) == ["n-1"]


def test_shared_console_starts_without_a_cell_and_never_adds_trust(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    north, south = cells.by_name.values()
    south.submit_change("robot revoke s-1")
    roles = "--role responder --site north --cell north", "--role administrator --cell south"
    operator = add_operator(cells, "floor", *roles)
    token_file = sandbox.directory / "console.token"
    south.cut_wan()
    operator.start_qlease(f"console --public-url {PUBLIC_URL} --token-file", token_file)
    wait_until(token_file.exists, "the token")

    def call_api(path: str, body: object = None) -> tuple[int, Any]:
        headers = {
            "Authorization": f"Bearer {token_file.read_text().strip()}",
            "Origin": PUBLIC_URL,
            "X-Forwarded-Email": "lead@example.com",
        }
        status, text = send_http_request(f"http://127.0.0.1:7480/api/v1{path}", body, headers, 60)
        return status, json.loads(text) if status else None

    def create_preview(robot_id: str, action: str, cell: str) -> tuple[int, Any]:
        request = {"selector": {"ids": [robot_id]}, "change": {"action": action}, "cell": cell}
        return call_api("/operations", request)

    wait_until(lambda: call_api("/overview")[0] == 200, "the console starts")
    assert [cell["role"] for cell in call_api("/overview")[1]["cells"]] == [
        "responder of north",
        None,
    ]
    preview = create_preview("n-1", "revoke", "north")[1]
    assert call_api(f"/operations/{preview['id']}/submit", {"reason": "test"})[0] == 200
    assert north.read_json("audit list --robot n-1")[-1]["person"] == "lead@example.com"
    assert create_preview("s-1", "reinstate", "south")[0] == 403

    south.restore_wan()
    wait_until(lambda: call_api("/overview")[1]["cells"][1]["is_key_privileged"], "the alert")
    assert not call_api("/overview")[1]["can_add_trust"]
    assert create_preview("s-1", "reinstate", "south")[0] == 403
    terms = {"site": "south", "zones": ["dock"], "count": 1, "lifetime_s": 60}
    assert call_api("/join-tokens", terms)[0] == 403
    assert list_revoked_ids(cells) == ["n-1", "s-1"]


def test_console_finishes_a_move_whose_client_was_killed(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    mover = add_operator(cells, "mover", "--role administrator")
    console = Console(cells)
    move = mover.start_change("robot move n-1 --to-site south --to-zone dock")
    wait_until(lambda: cells["north"].get_robot_statuses()["n-1"] == "departed", "n-1 has left")
    move.kill_process()
    cells["north"].cut_wan()
    wait_until(lambda: read_api(console, "/overview")["unfinished_moves"], "an alert names it", 90)
    assert cells["south"].get_robot_statuses()["n-1"] == "incoming"
    cells["north"].restore_wan()
    wait_until(lambda: cells["south"].get_robot_statuses()["n-1"] == "active", "n-1 arrives", 90)
    wait_until(lambda: not read_api(console, "/overview")["unfinished_moves"], "the alert ends")


def test_console_saves_a_selector_whose_only_cell_is_cut(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    console = Console(cells)
    cells["south"].cut_wan()
    wait_for_silent_cells(console, "south")
    for selector in {"site": "south"}, {"search": "x-1"}:
        status, operation = submit_preview(console, preview_change(console, **selector))
        assert (status, list_missing_cells(operation["report"])) == (409, [("south", True)])
    cells["south"].restore_wan()
    wait_until(lambda: list_revoked_ids(cells) == ["s-1", "s-2", "s-3"], "the site is revoked")

    def has_only_mismatch_alert() -> bool:
        alerts = read_api(console, "/overview")["pending_errors"]
        return len(alerts) == 1 and "x-1" in alerts[0] and "not answer" not in alerts[0]

    wait_until(has_only_mismatch_alert, "the selector without a robot stays visible")
    (saved,) = (entry for entry in cells.read_json("decision pending") if "selector" in entry)
    cells.run_qlease("decision discard", saved["digest"])
    wait_until(lambda: not read_api(console, "/overview")["pending_errors"], "the alert ends")


def test_console_delivers_a_retirement_to_a_cut_cell(sandbox: Sandbox) -> None:
    cells = start_cells(sandbox, "north", "south")
    console, south = Console(cells), cells["south"]
    south.cut_wan()
    wait_for_silent_cells(console, "south")
    status, operation = submit_preview(console, preview_change(console, "retire", ids=["s-1"]))
    assert (status, list_missing_cells(operation["report"])) == (409, [("south", True)])
    south.restore_wan()
    wait_until(lambda: south.get_robot_statuses()["s-1"] == "retired", "s-1 is retired")
    assert south.get_robot_statuses() == {"s-1": "retired", "s-2": "active", "s-3": "active"}
    wait_until(lambda: cells.read_json("decision pending") == [], "no decision is saved")
