"""Lists of robot IDs in files and arguments, from a script and at a terminal."""

import os
import pty
import subprocess
from pathlib import Path

import pytest

from .harness import REPLICA_COUNT, Cluster, Operator

NETBOX_EXPORT = (
    "Name,Status,Site,Role,Manufacturer,ID,Serial number\r\n"
    "{0},Active,North,Tugger,Acme,41,SN-A\r\n"
    "{1},Active,North,Tugger,Acme,42,SN-B\r\n"
)
EXCLUSIONS = [
    "Do not revoke the following:\n{1}\nRevoke:\n{0}\n",
    "Do not revoke:\nid,site\n{1},north\n",
    "Do not revoke:\nid\n{1}\n",
    "id,site\n{0},north\nDo not revoke:\n{1},north\n",
    "## Revoke\n- {0}\n\n## Do not revoke\n- {1}\n",
    "{0}\nNicht sperren\n{1}\n",
    "Please revoke:\n{0} rammed {1}\n",
]


def import_pair(cluster: Cluster, prefix: str) -> list[str]:
    robot_ids = [f"{prefix}-1", f"{prefix}-2"]
    cluster.import_robots(robot_ids)
    return robot_ids


def list_statuses(cluster: Cluster, robot_ids: list[str]) -> list[str]:
    statuses = cluster.get_robot_statuses()
    return [statuses[robot_id] for robot_id in robot_ids]


def answer_at_terminal(operator: Operator, answers: str, *arguments: str) -> tuple[int, str]:
    """Returns the exit code and the standard error of a command whose input is a terminal."""
    controller, terminal = pty.openpty()
    with open(controller, "wb", buffering=0) as keyboard, open(terminal) as standard_input:
        keyboard.write(answers.encode())
        result = subprocess.run(
            [operator.program, *arguments, "--reason=test", "--timeout=60"],
            stdin=standard_input,
            capture_output=True,
            text=True,
            env=os.environ | operator.environment,
            timeout=120,
            check=False,
        )
    return result.returncode, result.stderr


def test_heading_holds_back_reinstatement(shared_cluster: Cluster) -> None:
    robot_ids = import_pair(shared_cluster, "heading")
    shared_cluster.submit_change("robot revoke", *robot_ids)
    Path("ids").write_text("## Cleared\n- heading-1\n\n## Do not reinstate\n- heading-2\n")
    result = shared_cluster.submit_change("robot reinstate --ids-from ids", check=False)
    assert list_statuses(shared_cluster, robot_ids) == ["revoked", "revoked"]
    assert result.returncode == 3
    assert 'line 4: "## Do not reinstate"' in result.stderr
    assert "you mean: heading-1 heading-2" in result.stderr


def test_exclusion_holds_back_revocation(shared_cluster: Cluster) -> None:
    import_pair(shared_cluster, "excluded")
    statuses = shared_cluster.get_robot_statuses()
    for template in EXCLUSIONS:
        Path("ids").write_text(template.format("excluded-1", "excluded-2"))
        for option in "", "--block-unknown":
            command = f"robot revoke --ids-from ids {option}"
            result = shared_cluster.submit_change(command, check=False)
            assert shared_cluster.get_robot_statuses() == statuses, template
            assert (result.returncode, "excluded-2" in result.stderr) == (3, True), template


@pytest.mark.parametrize(("encoding", "delimiter"), [("utf-8-sig", ","), ("utf-16", ";")])
def test_asset_export_needs_its_column(
    shared_cluster: Cluster, encoding: str, delimiter: str
) -> None:
    robot_ids = import_pair(shared_cluster, encoding)
    statuses = shared_cluster.get_robot_statuses()
    text = NETBOX_EXPORT.format(*robot_ids).replace(",", delimiter)
    Path("devices.csv").write_bytes(text.encode(encoding))
    command = "robot revoke --ids-from devices.csv --block-unknown"
    for option in "", "--column ID", "--column Robot":
        result = shared_cluster.submit_change(f"{command} {option}", check=False)
        assert shared_cluster.get_robot_statuses() == statuses
        assert result.returncode == 3
        assert '--column: "Name" (2 enrolled IDs), "Status"' in result.stderr
    shared_cluster.submit_change(f"{command} --column name")
    assert shared_cluster.get_robot_statuses() == statuses | dict.fromkeys(robot_ids, "revoked")


def test_terminal_asks_for_ids(shared_cluster: Cluster) -> None:
    robot_ids = import_pair(shared_cluster, "asked")
    Path("ids").write_text("Keep:\nasked-1\nRevoke:\nasked-2, asked 3\n")
    command = ("robot", "revoke", "--ids-from=ids")
    assert answer_at_terminal(shared_cluster, "all\ny\n", *command, "--yes")[0] == 3
    assert answer_at_terminal(shared_cluster, "\n", *command)[0] == 1
    assert list_statuses(shared_cluster, robot_ids) == ["active", "active"]
    exit_code, output = answer_at_terminal(shared_cluster, "y\n2\ny\n", *command)
    assert list_statuses(shared_cluster, robot_ids) == ["active", "revoked"]
    assert exit_code == 3
    for text in "Keep:", "[2] asked-2", "none of the choices", "not applied: asked 3":
        assert text in output


def test_terminal_asks_for_column(shared_cluster: Cluster) -> None:
    robot_ids = import_pair(shared_cluster, "column")
    Path("ids").write_text(NETBOX_EXPORT.format(*robot_ids))
    result = answer_at_terminal(shared_cluster, "name\ny\n", "robot", "revoke", "--ids-from=ids")
    assert result[0] == 0, result
    assert list_statuses(shared_cluster, robot_ids) == ["revoked", "revoked"]


def test_arguments_do_not_widen_a_file_that_adds_trust(shared_cluster: Cluster) -> None:
    robot_ids = import_pair(shared_cluster, "widened")
    shared_cluster.submit_change("robot revoke", *robot_ids)
    Path("ids").write_text("widened-1\nwidened-2\n")
    result = shared_cluster.submit_change("robot reinstate widened-1 --ids-from ids", check=False)
    assert result.returncode == 2
    assert list_statuses(shared_cluster, robot_ids) == ["revoked", "revoked"]


def test_edited_export_imports_and_selects(cluster: Cluster) -> None:
    import_pair(cluster, "amr")
    cluster.submit_change("robot rotate-key amr-1 --key-hash", "ab" * 32)
    header, *rows = cluster.run_qlease("robot export").stdout.splitlines()
    Path("edited.csv").write_text("\n".join([f"{header},checked", *(f"{r},yes" for r in rows)]))
    cluster.submit_change("robot import edited.csv")
    cluster.submit_change("robot label --ids-from edited.csv --column id --set model=x2")
    assert len(cluster.read_json("robot list --label model=x2")) == 2


def test_outage_accepts_word_without_digit_only_as_argument(cluster: Cluster) -> None:
    robot_ids = ["amr-1", "atlas", "juno", "amr-2", "amr-3", "vesta"]
    cluster.import_robots(robot_ids)
    for replica in cluster.replicas[:3]:
        replica.pause_process()
    options = "--reason=test --yes --timeout=1"
    for text in "atlas\nKeep these\nvesta\n", "atlas\nHealthy:\namr-3\n", "vesta", "vesta (ok)\n":
        Path("ids").write_text(text)
        result = cluster.run_qlease(f"robot revoke --ids-from ids {options}", check=False)
        assert (result.returncode, "No quorum confirms" in result.stderr) == (3, True), text
    Path("ids").write_text("amr-3  active  1  north  keep\n")
    for arguments in "amr-1 not amr-3", "--ids-from ids":
        result = cluster.run_qlease(f"robot revoke {arguments} {options}", check=False)
        assert (result.returncode, "No quorum confirms" in result.stderr) == (3, True), arguments
    Path("ids").write_text("amr-2\n")
    result = cluster.run_qlease(
        f"robot revoke amr-1 atlas juno --ids-from ids {options}", check=False
    )
    assert result.returncode in (4, 5)
    for replica in cluster.replicas[:3]:
        replica.resume_process()
    cluster.run_qlease("decision resend --timeout=60")
    assert list_statuses(cluster, robot_ids) == ["revoked"] * 4 + ["active"] * 2


def create_offline_operator(cluster: Cluster) -> Operator:
    return cluster.copy_operator("offline", replica_addresses=["127.0.0.1:7700"] * REPLICA_COUNT)


def test_note_in_own_output_holds_back_a_change(cluster: Cluster) -> None:
    cluster.create_site("south", "Cold store,Kühlhaus")
    cluster.import_robots(["amr-1"], labels="model=x2")
    cluster.import_robots(["amr-2"], "south", "Cold store;Kühlhaus")
    cluster.import_robots(["amr-3"], labels="model=Tugger X")
    listing = cluster.run_qlease("robot list").stdout
    export = cluster.run_qlease("robot export").stdout
    texts = [export.replace("=x2", "=x2 (keep)"), export.replace("Cold store", "keep")]
    for row in listing.splitlines()[1:]:
        texts += [
            listing.replace(row, row + note) for note in (" # keep", " nicht sperren", "保留")
        ]
    for text in texts:
        Path("ids").write_text(text)
        result = cluster.submit_change("robot revoke --ids-from ids", check=False)
        assert (result.returncode, "ambiguous" in result.stderr) == (3, True), text
    Path("ids").write_text(listing.replace("=x2", "=x2 # keep"))
    command = "robot revoke --ids-from ids --reason=test --yes --timeout=1"
    result = create_offline_operator(cluster).run_qlease(command, check=False)
    assert (result.returncode, "you mean: amr-1 amr-2 amr-3\n" in result.stderr) == (3, True)
    # Output stays valid after its labels, zones and sites have changed.
    for text in listing, export:
        Path("ids").write_text(text)
        cluster.submit_change("robot label --ids-from ids --set model=x")
        cluster.submit_change("robot move --ids-from ids --to-site north --to-zone aisle")


def test_own_output_with_end_times_selects_its_robots(cluster: Cluster) -> None:
    cluster.import_robots([f"amr-{index}" for index in range(1, 6)], labels="model=x2")
    cluster.submit_change("robot remove-zones amr-4 --from-zone dock")
    cluster.submit_change("robot admit amr-2 amr-3 --to-zone dock,aisle --until 2d")
    cluster.submit_change("robot set-end amr-1 amr-3 amr-4 --until 3d")
    cluster.submit_change("robot set-proxied amr-3 amr-4")
    listing = cluster.run_qlease("robot list --ends-by 7d").stdout
    notes = {"(until ": "(until not ", "Z)": "Z) keep", "grant until": "keep", "proxied": "keep"}
    for original, note in notes.items():
        Path("ids").write_text(listing.replace(original, note, 1))
        result = cluster.submit_change("robot revoke --ids-from ids", check=False)
        assert (result.returncode, "ambiguous" in result.stderr) == (3, True), note
    Path("ids").write_text(listing)
    cluster.submit_change("robot revoke --ids-from ids")
    assert list(cluster.get_robot_statuses().values()) == ["revoked"] * 4 + ["active"]


def test_audit_export_selects_only_robots(cluster: Cluster) -> None:
    cluster.import_robots(["eva"])
    cluster.add_operator("eva")
    cluster.create_site("south")
    cluster.import_robots(["amr-1"])
    Path("ids").write_text(cluster.run_qlease("audit list --csv --limit 3").stdout)
    cluster.submit_change("robot revoke --ids-from ids --block-unknown")
    assert cluster.get_robot_statuses() == {"amr-1": "revoked", "eva": "active"}


@pytest.mark.parametrize(
    ("arguments", "unknown_id"),
    [
        ("--ids-from devices.csv --column ID", "41"),
        ("amr-1 not amr-2", "not"),
        ("amr-1..amr-2", "amr-1..amr-2"),
    ],
)
def test_outage_blocks_no_word_that_a_quorum_would_refuse(
    cluster: Cluster, arguments: str, unknown_id: str
) -> None:
    Path("devices.csv").write_text(NETBOX_EXPORT.format(*import_pair(cluster, "amr")))
    command = f"robot revoke {arguments} --block-unknown --reason=test --yes --timeout=1"
    assert create_offline_operator(cluster).run_qlease(command, check=False).returncode == 5
    result = cluster.run_qlease("decision resend --timeout=60", check=False)
    assert (result.returncode, f"not applied: {unknown_id}:" in result.stderr) == (3, True)
    assert list(cluster.get_robot_statuses()) == ["amr-1", "amr-2"]
