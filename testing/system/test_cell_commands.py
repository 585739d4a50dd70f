"""One command line for all cells, also while their WAN is cut."""

import json
import os
import tomllib
from pathlib import Path

import pytest

from .harness import Cells, Operator, Sandbox, wait_until
from .harness.vda5050 import Vehicle, import_vehicles, start_broker, start_proxy

SHORT_CHANGE = "--reason=test --yes --timeout=3"


@pytest.fixture
def fleet(sandbox: Sandbox) -> Cells:
    """North with n-1 to n-3 and south with s-1 to s-3, without gateways."""
    cells = Cells(sandbox)
    cells.start_cells(gateway_count=0)
    sites = ("north", "south")
    rows = [f"{s[0]}-{n},{s},dock,{os.urandom(32).hex()}\n" for s in sites for n in (1, 2, 3)]
    Path("robots.csv").write_text("".join(["id,site,zones,key_hash\n", *rows]))
    cells.submit_change("robot import robots.csv")
    return cells


def get_exit_code(operator: Operator, command: str) -> int:
    result = operator.run_qlease(command, check=False)
    print(f"$ {command}\n{result.stdout}{result.stderr}")
    return result.returncode


def list_revoked_ids(operator: Operator) -> list[str]:
    return [robot["id"] for robot in operator.read_json("robot list --status revoked")]


def list_operator_names(operator: Operator) -> list[str]:
    return [entry["name"] for entry in operator.read_json("operator list")["operators"]]


def add_operator(cells: Cells, name: str, options: str) -> Operator:
    """Returns an operator of all cells. With --propose in `options`, it is not yet registered."""
    directory = cells.sandbox.directory / name
    cells.run_qlease("keygen operator --out-dir", directory)
    cells.submit_change(f"operator add {name} --public-key {directory}/operator.pub {options}")
    return cells.copy_operator(name, key_file=str(directory / "operator.key"))


def test_reads_name_each_cell_and_own_output_selects_robots(fleet: Cells) -> None:
    robots = fleet.read_json("robot list")
    assert [(robot["id"], robot["cell"]) for robot in robots[2:4]] == [
        ("n-3", "north"),
        ("s-1", "south"),
    ]
    assert "cell" not in fleet["north"].read_json("robot list")[0]
    for option in "--cell south", "--site south":
        assert fleet.read_json(f"robot list {option}") == robots[3:]
    for command in "site list", "status", "operator list", "rules status", "gateway-key list":
        assert [item["cell"] for item in fleet.read_json(command)] == ["north", "south"]
    assert fleet.read_json("status --cell south")["cell"] == "south"
    assert fleet.read_json("robot explain s-2")["robot"]["cell"] == "south"
    assert fleet.read_json("site show south")["cell"] == "south"
    assert len(fleet.read_json("zone list --site south")) == 2
    for command in "status --cell west", "cluster rotate-keys", "site create west":
        assert get_exit_code(fleet, command) == 2
    assert get_exit_code(fleet, "site create north --cell south") == 3

    report = fleet.read_json(f"robot revoke n-1 S-1 {SHORT_CHANGE}")
    assert [(entry["id"], entry["cell"]) for entry in report["entries"]] == [
        ("n-1", "north"),
        ("s-1", "south"),
    ]
    digest = report["decisions"][1]["digest"]
    assert fleet.read_json("decision status", digest)["decision"]["cell"] == "south"
    assert {entry["cell"] for entry in fleet.read_json("audit list --limit 2")} == {
        "north",
        "south",
    }
    outputs = [
        json.dumps(report),
        fleet.run_qlease("audit list --reason test --limit 2 --csv").stdout,
    ]
    for command in "robot list", "robot export", "robot list --output json":
        outputs.append(fleet.run_qlease(f"{command} --status revoked").stdout)
    for output in outputs:
        Path("ids").write_text(output)
        selected = fleet.read_json("robot revoke --ids-from ids --dry-run --reason test")
        assert [robot["id"] for robot in selected] == ["n-1", "s-1"], output
    fleet.submit_change("robot reinstate --revoked-by", digest)
    assert list_revoked_ids(fleet) == []

    fleet.run_qlease("robot export --out export.csv")
    assert fleet.read_json("robot import export.csv")["unchanged_count"] == 6
    assert get_exit_code(fleet, "backup create --out backup") == 2
    fleet.run_qlease("backup create --out {cell}.backup")
    assert fleet.read_json("backup verify south.backup --cell south")["robot_count"] == 3

    fleet["south"].cut_wan()
    for command in "robot list", "site list", "audit list", "status", "robot explain n-1":
        result = fleet.run_qlease(command, "--timeout=3", check=False)
        assert result.returncode == 5 and "cell south" in result.stderr, command
        assert "north" in result.stdout, command
    assert get_exit_code(fleet, "robot export --out partial.csv --timeout 3") == 5
    assert not Path("partial.csv").exists()
    assert len(fleet.read_json("robot list --site north")) == 3


def test_revocation_applies_at_once_and_is_saved_for_a_cut_cell(fleet: Cells) -> None:
    north, south = fleet["north"], fleet["south"]
    south.cut_wan()
    # The command would wait an hour for south.
    waiting = fleet.start_qlease("robot revoke n-1 s-1 s-2 --reason test --yes --timeout 3600")
    wait_until(lambda: list_revoked_ids(north) == ["n-1"], "north has revoked")
    wait_until(lambda: len(fleet.read_json("decision pending")) == 1, "north has acknowledged")
    assert waiting.is_running()
    waiting.kill_process()
    result = fleet.run_qlease("robot revoke n-2 --reason test --yes --timeout 3600", check=False)
    assert result.returncode == 5 and "cell south is missing" in result.stderr
    assert get_exit_code(fleet, f"robot revoke n-3 not s-3 {SHORT_CHANGE}") == 3
    assert list_revoked_ids(north) == ["n-1", "n-2"]
    assert [entry["cell"] for entry in fleet.read_json("decision pending")] == ["south"] * 2
    assert get_exit_code(fleet, "decision resend --timeout 2") == 4
    assert get_exit_code(fleet, "cell remove south") == 3
    assert get_exit_code(fleet, f"robot reinstate n-2 {SHORT_CHANGE}") == 5
    fleet.submit_change("robot reinstate n-2 --site north")

    south.submit_change("robot revoke s-2")
    south.submit_change("robot reinstate s-2")
    south.restore_wan()
    assert get_exit_code(fleet, "decision resend") == 3
    assert list_revoked_ids(fleet) == ["n-1", "s-1"]
    assert get_exit_code(fleet, "decision resend --yes") == 0
    assert list_revoked_ids(fleet) == ["n-1", "s-1", "s-2"]
    assert fleet.read_json("decision pending") == []


def test_unknown_ids_and_selectors_wait_for_a_cut_cell(fleet: Cells) -> None:
    north, south = fleet["north"], fleet["south"]
    south.cut_wan()
    assert get_exit_code(fleet, f"robot revoke s-1 x-1 --block-unknown {SHORT_CHANGE}") == 4
    assert get_exit_code(fleet, f"robot revoke --search=-2 {SHORT_CHANGE}") == 5
    assert list_revoked_ids(north) == ["n-2"]
    south.restore_wan()
    fleet.run_qlease("decision resend")
    assert list_revoked_ids(north) == ["n-2", "x-1"]
    assert list_revoked_ids(south) == ["s-1", "s-2", "x-1"]
    assert fleet.read_json("decision pending") == []

    south.trust_bundle_file.rename("bundle.toml")
    result = fleet.submit_change("robot revoke n-3", check=False)
    assert result.returncode == 5 and "cell south is missing" in result.stderr
    assert "n-3" in list_revoked_ids(north)
    assert get_exit_code(fleet, "decision resend") == 3


def test_saved_selector_asks_about_newer_trust_and_can_be_discarded(fleet: Cells) -> None:
    south = fleet["south"]
    fleet.run_qlease("robot list")
    south.cut_wan()
    removal = f"robot remove-zones --from-zone dock --search s-1 {SHORT_CHANGE}"
    assert get_exit_code(fleet, removal) == 5
    (saved,) = fleet.read_json("decision pending")
    assert (saved["cell"], saved["selector"]["search"]) == ("south", "s-1")
    assert get_exit_code(fleet, "cell remove south") == 3
    fleet.run_qlease("decision discard", saved["digest"])

    revocation = "robot revoke --site south --reason theft --timeout 2"
    assert get_exit_code(fleet, revocation) == 2 and fleet.read_json("decision pending") == []
    assert get_exit_code(fleet, f"{revocation} --yes") == 5
    assert get_exit_code(fleet, "decision resend --timeout 2") == 4
    south.submit_change("robot revoke s-2")
    south.submit_change("robot reinstate s-2")
    south.restore_wan()
    # A later read must not make the reinstatement look older than the request.
    fleet.run_qlease("robot list")
    assert get_exit_code(fleet, "decision resend") == 3
    assert list_revoked_ids(fleet) == ["s-1", "s-3"]
    fleet.run_qlease("decision resend --yes")
    assert list_revoked_ids(fleet) == ["s-1", "s-2", "s-3"]
    assert fleet.read_json("decision pending") == []


def test_retirement_by_id_is_saved_for_a_cut_cell(fleet: Cells) -> None:
    north, south = fleet["north"], fleet["south"]
    fleet.submit_change("robot revoke n-2 s-2")
    south.cut_wan()
    result = fleet.run_qlease(f"robot retire n-1 s-2 {SHORT_CHANGE}", check=False)
    assert result.returncode == 3 and "active robot" in result.stderr, result
    assert get_exit_code(fleet, f"robot retire s-1 {SHORT_CHANGE}") == 5
    assert get_exit_code(fleet, f"robot retire n-2 s-2 {SHORT_CHANGE}") == 5
    assert north.get_robot_statuses() == {"n-1": "active", "n-2": "retired", "n-3": "active"}
    assert get_exit_code(fleet, "decision resend --timeout 2") == 4
    south.restore_wan()
    fleet.run_qlease("decision resend")
    assert south.get_robot_statuses() == {"s-1": "retired", "s-2": "retired", "s-3": "active"}
    assert fleet.read_json("decision pending") == []


def test_saved_retirement_omits_robots_that_it_may_not_have_meant(fleet: Cells) -> None:
    south = fleet["south"]
    fleet.submit_change("robot revoke n-1 s-1")
    south.cut_wan()
    assert get_exit_code(fleet, f"robot retire --status revoked {SHORT_CHANGE}") == 5
    assert get_exit_code(fleet, f"robot retire s-3 x-1 {SHORT_CHANGE}") == 5
    assert get_exit_code(fleet, f"robot retire n-3 {SHORT_CHANGE}") == 5
    south.submit_change("robot revoke s-2")
    south.import_robots(["n-3"])
    south.restore_wan()
    result = fleet.run_qlease("decision resend --yes", check=False)
    assert result.returncode == 3, result
    for text in "changed since the request", "only alone", "in another cell":
        assert text in result.stdout + result.stderr, result
    expected = {"n-3": "active", "s-1": "retired", "s-2": "revoked", "s-3": "active"}
    assert south.get_robot_statuses() == expected


def test_saved_retirement_asks_about_a_robot_that_was_enrolled_later(fleet: Cells) -> None:
    south = fleet["south"]
    south.cut_wan()
    assert get_exit_code(fleet, f"robot retire s-77 {SHORT_CHANGE}") == 5
    south.import_robots(["s-77"])
    south.restore_wan()
    result = fleet.run_qlease("decision resend", check=False)
    assert result.returncode == 3 and "`enrol` to s-77" in result.stderr, result
    assert south.get_robot_statuses()["s-77"] == "active"
    fleet.run_qlease("decision resend --yes")
    assert south.get_robot_statuses()["s-77"] == "retired"


def test_saved_removals_find_a_zone_that_was_renamed_meanwhile(fleet: Cells) -> None:
    south = fleet["south"]
    south.import_robots(["s-4", "s-5"], zones="aisle")
    fleet.submit_change("robot revoke s-1")
    south.cut_wan()
    for command in "remove-zones s-2 --from-zone dock", "revoke --site south --zone aisle":
        assert get_exit_code(fleet, f"robot {command} {SHORT_CHANGE}") == 5
    south.submit_change("zone rename dock quay --site south")
    south.submit_change("zone rename aisle lane --site south")
    south.restore_wan()
    fleet.run_qlease("decision resend")
    robots = south.read_json("robot list s-2 s-3 s-4")
    assert [(robot["status"], robot["zones"]) for robot in robots] == [
        ("active", []),
        ("active", ["quay"]),
        ("revoked", ["lane"]),
    ]


def test_enrolment_checks_every_cell_and_doctor_reports_a_duplicate(fleet: Cells) -> None:
    south, key_hash = fleet["south"], fleet.read_json("robot list s-1")[0]["key_hash"]
    new_hash, enrol = os.urandom(32).hex(), f"robot enrol --site north --zone dock {SHORT_CHANGE}"
    fleet.submit_change("robot revoke s-1")
    assert get_exit_code(fleet, f"{enrol} s-1 --key-hash {new_hash} --cell north") == 3
    assert get_exit_code(fleet, f"{enrol} n-9 --key-hash {key_hash}") == 3
    assert get_exit_code(fleet, f"robot rotate-key n-1 --key-hash {key_hash} {SHORT_CHANGE}") == 3
    Path("copy.csv").write_text(f"id,site,zones,key_hash\ns-1,north,dock,{new_hash}\n")
    assert (
        "ID is revoked in cell south"
        in fleet.submit_change("robot import copy.csv", check=False).stderr
    )

    def list_duplicates() -> list[str]:
        checks = fleet.read_json("doctor --timeout 3", check=False)
        return [c["details"] for c in checks if c["name"] == "duplicates" and c["result"] != "ok"]

    assert list_duplicates() == []
    south.cut_wan()
    assert get_exit_code(fleet, f"{enrol} s-1 --key-hash {key_hash}") == 5
    assert len(fleet["north"].get_robot_statuses()) == 3
    assert get_exit_code(fleet, f"{enrol} s-1 --key-hash {key_hash} --cell north") == 0
    assert list_duplicates() == ["these cells were not compared: south"]
    south.restore_wan()
    assert list_duplicates() == [
        "robot s-1 is active in cell north, and revoked in cell south",
        f"key {key_hash} is active as s-1 in cell north, and revoked as s-1 in cell south",
    ]
    assert fleet.read_json("robot explain s-1")["findings"][0]["code"] == "duplicate_id"
    assert get_exit_code(fleet, f"robot reinstate s-1 {SHORT_CHANGE}") == 3
    preview = fleet.read_json("robot revoke s-1 --dry-run --reason test")
    assert [robot["cell"] for robot in preview] == ["north", "south"]
    fleet.submit_change("robot revoke s-1")
    assert list_duplicates() == []


def test_operator_is_removed_from_a_cut_cell_after_its_return(fleet: Cells) -> None:
    north, south = fleet["north"], fleet["south"]
    responder = add_operator(fleet, "rob", "--role responder --site north")
    roles = [cell["operators"][1]["role"] for cell in fleet.read_json("operator list")]
    assert "responder" in roles[0] and roles[1] == "viewer"
    responder.submit_change("robot revoke n-1")
    assert responder.submit_change("robot revoke s-1", check=False).returncode == 3
    approver = add_operator(fleet, "eva", "--role administrator")
    fleet.submit_change("operator set-threshold 2")

    south.cut_wan()
    fleet.submit_change("operator remove rob --propose rob.proposal")
    assert get_exit_code(fleet, "decision submit rob.proposal --timeout 2") == 4
    assert "rob" in list_operator_names(north)
    approver.run_qlease("decision approve rob.proposal --yes")
    result = fleet.run_qlease("decision submit rob.proposal --timeout 3600", check=False)
    assert result.returncode == 4 and "cell south" in result.stderr
    assert ("rob" in list_operator_names(north), "rob" in list_operator_names(south)) == (
        False,
        True,
    )
    assert get_exit_code(fleet, "decision resend --timeout 2") == 4

    # This changes the configuration's version, which must not void the removal.
    south.submit_change("site set-policy south --separation-m 0.7 --propose policy.proposal")
    on_site = south.copy_operator("eva", key_file=str(fleet.sandbox.directory / "eva/operator.key"))
    on_site.network = south.network
    on_site.run_qlease("decision approve policy.proposal --yes")
    south.run_qlease("decision submit policy.proposal")
    south.restore_wan()
    assert get_exit_code(fleet, "decision resend") == 0
    assert "rob" not in list_operator_names(south)
    assert fleet.read_json("decision pending") == []

    add_operator(fleet, "val", "--role viewer --propose val.proposal")
    approver.run_qlease("decision approve val.proposal --yes")
    fleet.run_qlease("decision submit val.proposal")
    assert list_operator_names(north) == list_operator_names(south) == ["admin", "eva", "val"]


def test_tokens_leases_and_the_bridge_find_their_cell(cells: Cells) -> None:
    north, south = cells["north"], cells["south"]
    cells.submit_change("robot join-token create --site south --zone dock --out token")
    (token,) = cells.read_json("robot join-token list")
    agent = south.create_agent("amr-1")
    join = f"agent join amr-1 --dir {agent.directory} --token-file token"
    wait_until(lambda: south.read_json(join)["state"] == "waiting", "the robot waits")
    assert [robot["id"] for robot in cells.read_json("robot waiting --token", token["id"])] == [
        "amr-1"
    ]
    cells.submit_change("robot approve --token-file token")
    agent.start_process()
    agent.wait_for_lease()
    assert cells.read_json("lease fetch amr-1 --out lease")["cell"] == token["cell"] == "south"
    assert cells.read_json("lease verify lease")["cell"] == "south"
    assert "exposure" in cells.read_json("robot explain amr-1 --contacts")
    cells.submit_change("robot join-token revoke --token", token["id"])
    assert set(cells.read_json("site set-gateways")) == {"north", "south"}
    fingerprint = south.read_json("gateway-key list")["keys"][0]["fingerprint"]
    cells.submit_change("gateway-key withdraw", fingerprint)
    assert [len(cell["keys"]) for cell in cells.read_json("gateway-key list")] == [2, 1]

    south.cut_wan()
    start_broker(cells.sandbox)
    proxy = start_proxy(cells)
    import_vehicles(north, {"amr-2": "A17"})
    vehicle = Vehicle(cells.sandbox, "A17")
    north.submit_change("robot revoke amr-2")
    vehicle.wait_for_confirmation(proxy)


def test_cells_are_added_to_and_removed_from_an_existing_file(sandbox: Sandbox) -> None:
    cells = Cells(sandbox)
    operator, source = cells["north"].copy_operator("edited"), cells["south"].config_file
    operator.config_file.write_text("# mine\n" + operator.config_file.read_text())
    operator.config_file.chmod(0o640)

    def list_names() -> list[str]:
        return [cell["cell"] for cell in operator.read_json("cell list")]

    assert get_exit_code(operator, "cell remove default") == 1
    operator.run_qlease("cell add south --from", source)
    assert list_names() == ["default", "south"]
    text = operator.config_file.read_text()
    bundle = f"--trust-bundle {cells['north'].trust_bundle_file}"
    addresses = ",".join(cells["north"].list_replica_addresses())
    for options in f"--from {source}", f"{bundle} --replica a:1", f"{bundle} --replica {addresses}":
        assert get_exit_code(operator, f"cell add west {options}") == 1
    assert operator.config_file.read_text() == text and text.startswith("# mine\n")
    operator.run_qlease("cell remove default")
    operator.run_qlease(f"cell add north {bundle} --replica {addresses}")
    operator.run_qlease("config validate")
    assert list_names() == ["north", "south"]
    assert set(tomllib.loads(operator.config_file.read_text())) == {"key_file", "cells"}
    assert operator.config_file.stat().st_mode & 0o777 == 0o640
