"""A removal that was not acknowledged is applied, kept or reported, and reverses nothing."""

import csv
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from pathlib import Path

import pytest

from .harness import Cluster, Console, OffsetClock, Operator, TcpProxy, wait_until
from .harness.submission import (
    ProxiedOperator,
    create_offline_operator,
    create_preview,
    fill_pending_directory,
    get_robot_status,
    list_pending_digests,
    save_revocation,
    submit_preview,
)


@pytest.fixture
def cluster(cluster: Cluster) -> Cluster:
    cluster.import_robots(["amr-1", "amr-2"])
    return cluster


def resend_decisions(operator: Operator, options: str = "") -> int:
    result = operator.run_qlease(f"decision resend --timeout 60 {options}", check=False)
    print(result.stdout, result.stderr)
    return result.returncode


def test_digest_of_correction_is_printed_before_its_submission(cluster: Cluster) -> None:
    save_revocation(cluster, "AMR-1")
    result = cluster.run_qlease("decision resend --output json --timeout 60")
    digests = [decision["digest"] for decision in json.loads(result.stdout)[0]["decisions"]]
    assert len(digests) == 2 and get_robot_status(cluster) == "revoked"
    for digest in digests:
        first_line = next(line for line in result.stderr.splitlines() if digest in line)
        assert first_line == f"Sending decision {digest}"


def test_discard_fails_on_read_only_disk(cluster: Cluster) -> None:
    digest = save_revocation(cluster)
    cluster.sandbox.mount_read_only(cluster.config_file.parent)
    assert cluster.run_qlease("decision discard", digest, check=False).returncode != 0


def test_unsaved_revocation_is_reported(cluster: Cluster) -> None:
    fill_pending_directory(cluster)
    command = "robot revoke amr-1 --reason stolen --yes --timeout 1"
    exit_code = create_offline_operator(cluster).run_qlease(command, check=False).returncode
    assert exit_code != 0
    is_reported = exit_code not in (4, 5) or resend_decisions(cluster) != 0
    assert is_reported or get_robot_status(cluster) == "revoked"


def test_removal_that_needs_a_read_is_reported(cluster: Cluster) -> None:
    offline = create_offline_operator(cluster)
    for change in (
        "revoke --site north",
        "revoke amr-1 --site north",
        "remove-zones amr-1 --from-zone dock",
        "retire amr-1",
    ):
        result = offline.run_qlease(
            f"robot {change} --reason stolen --yes --timeout 1", check=False
        )
        is_reported = resend_decisions(cluster) != 0 or result.returncode not in (4, 5)
        (robot,) = cluster.read_json("robot list amr-1")
        assert is_reported or (robot["status"], robot["zones"]) != ("active", ["dock"]), change
        assert resend_decisions(cluster) == 0
    # A repetition with a quorum leaves nothing to report.
    command = "robot revoke --site north --reason stolen --yes"
    offline.run_qlease(command, "--timeout=1", check=False)
    cluster.run_qlease(command, "--timeout=60")
    assert resend_decisions(cluster) == 0


def test_import_with_a_label_change_saves_its_revocation(cluster: Cluster) -> None:
    rows = list(csv.DictReader(cluster.run_qlease("robot export").stdout.splitlines()))
    rows[0]["status"], rows[1]["labels"] = "revoked", "firmware=2.2"
    with Path("edited.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    command = "robot import edited.csv --update --timeout 20"
    assert ProxiedOperator(cluster).disconnect_at_question(command) in (4, 5)
    assert resend_decisions(cluster) != 0 or get_robot_status(cluster) == "revoked"


def test_import_of_another_file_with_the_same_name_keeps_the_record(cluster: Cluster) -> None:
    exports = [cluster.run_qlease(f"robot export amr-{index}").stdout for index in (1, 2)]
    Path("fleet.csv").write_text(exports[0].replace("active", "revoked"))
    command = "robot import fleet.csv --update --yes"
    assert (
        create_offline_operator(cluster).run_qlease(command, "--timeout=1", check=False).returncode
        == 5
    )
    Path("other").mkdir()
    with chdir("other"):
        Path("fleet.csv").write_text(exports[1])
        cluster.run_qlease(command, "--timeout=60")
    assert resend_decisions(cluster) != 0 or get_robot_status(cluster) == "revoked"


def test_rejected_command_keeps_saved_revocation_of_the_same_id(cluster: Cluster) -> None:
    save_revocation(cluster, "amr-3")
    assert cluster.submit_change("robot label amr-3 --set team=a", check=False).returncode == 3
    cluster.import_robots(["amr-3"])
    assert (
        resend_decisions(cluster, "--yes") != 0 or get_robot_status(cluster, "amr-3") == "revoked"
    )


def test_keys_that_differ_in_their_extension_share_no_decisions(cluster: Cluster) -> None:
    operators = []
    for name, operator in ("admin", cluster), ("eva", cluster.add_operator("eva", role="viewer")):
        key_file = Path(f"operator.{name}").resolve()
        shutil.copy(operator.config_file.with_name("operator.key"), key_file)
        operators.append(operator.copy_operator("moved-key", key_file=str(key_file)))
    digest = save_revocation(operators[0])
    resend_decisions(operators[1])
    assert digest in list_pending_digests(operators[0]) and get_robot_status(cluster) == "active"


def test_retirement_from_fast_clock_spares_new_robot_with_the_id(cluster: Cluster) -> None:
    eva = cluster.add_operator("eva")
    proxied = ProxiedOperator(cluster, eva)
    proxied.environment |= OffsetClock(cluster.sandbox, 120).environment
    console = Console(proxied)
    operation_id = create_preview(console, "retire")
    proxied.set_connected(False)
    submit_preview(console, operation_id)
    console.process.kill_process()
    assert len(list_pending_digests(eva)) == 1
    cluster.submit_change("robot retire amr-1")
    cluster.submit_change("robot release amr-1")
    cluster.import_robots(["amr-1"])
    resend_decisions(eva)
    assert get_robot_status(cluster) == "active"


def test_label_change_hides_no_reinstatement_from_fast_clock(cluster: Cluster) -> None:
    eva = cluster.add_operator("eva")
    skewed = eva.copy_operator("skewed")
    skewed.environment |= OffsetClock(cluster.sandbox, 600).environment
    save_revocation(skewed)
    for command in "revoke amr-1", "reinstate amr-1", "label amr-1 --set firmware=2":
        cluster.submit_change(f"robot {command}")
    result = eva.run_qlease("decision resend --timeout 60", check=False)
    assert get_robot_status(cluster) == "active" or "`reinstate` to amr-1" in result.stderr


def test_reinstatement_that_was_signed_earlier_is_not_reversed(cluster: Cluster) -> None:
    cluster.submit_change("robot revoke amr-1")
    eva = ProxiedOperator(cluster, cluster.add_operator("eva"))
    console = Console(eva)
    operation_id = create_preview(console, "reinstate")
    eva.set_connected(False)
    with ThreadPoolExecutor() as executor:
        executor.submit(submit_preview, console, operation_id)
        save_revocation(cluster)
        assert get_robot_status(cluster) == "revoked"
        eva.set_connected(True)
    wait_until(lambda: get_robot_status(cluster) == "active", "the reinstatement")
    resend_decisions(cluster)
    assert get_robot_status(cluster) == "active"


def test_repeated_resend_still_reports_a_rejection(cluster: Cluster) -> None:
    """The link fails after the resend of a mistyped revocation, and before that of another."""
    save_revocation(cluster, "arm-2")
    save_revocation(cluster, "amr-1")
    cluster.submit_change("robot admit amr-1 --to-zone aisle")
    exit_codes = [ProxiedOperator(cluster).disconnect_at_question("decision resend --timeout 15")]
    while exit_codes[-1] == 4:
        assert len(exit_codes) < 5
        exit_codes.append(resend_decisions(cluster, "--yes"))
    assert exit_codes[-1] != 0


def test_removed_operator_learns_that_revocation_was_lifted(cluster: Cluster) -> None:
    eva = cluster.add_operator("eva", "--site=north", role="responder")
    revocation = eva.start_change("robot revoke amr-1")
    revocation.wait_for_log("Submitted decision")
    revocation.kill_process()
    wait_until(lambda: get_robot_status(cluster) == "revoked", "the revocation")
    assert list_pending_digests(eva)
    cluster.submit_change("robot reinstate amr-1")
    cluster.submit_change("operator remove eva")
    assert resend_decisions(eva) != 0


def test_resend_does_not_wait_for_first_replicas(cluster: Cluster) -> None:
    for index in range(10):
        cluster.submit_change(f"robot label amr-1 --set firmware={index}")
    save_revocation(cluster)
    for replica in cluster.replicas[:2]:
        replica.kill_process()
    cluster.import_robots(["amr-3"])
    cluster.start_qlease("decision resend").wait_for_log("Submitted decision", 1.5)


class CountingProxy(TcpProxy):
    received_size = 0

    def filter_bytes(self, data: bytes, is_response: bool, connection_age_s: float) -> bytes:
        CountingProxy.received_size += len(data) * is_response
        return data


def test_resend_reads_no_history(cluster: Cluster) -> None:
    """Each label change takes about 0.4 MB, and is signed an hour earlier."""
    eva, skewed = cluster.add_operator("eva"), cluster.copy_operator("skewed")
    skewed.environment |= OffsetClock(cluster.sandbox, -3600).environment
    skewed.import_robots(
        (f"amr-{index:05}" for index in range(2000)), labels="model=carrier;serial_number=1"
    )
    for index in range(8):
        skewed.submit_change(f"robot label --site north --set firmware={index}")
    save_revocation(eva, "amr-00001")
    assert resend_decisions(ProxiedOperator(cluster, eva, CountingProxy)) == 0
    assert CountingProxy.received_size <= 2_500_000


class RateLimitedProxy(TcpProxy):
    """Limits each connection to 1 Mbit/s, as packet loss on a long link does."""

    def filter_bytes(self, data: bytes, is_response: bool, connection_age_s: float) -> bytes:
        time.sleep(len(data) / 125_000)
        return data


def test_resend_succeeds_on_slow_connections(cluster: Cluster) -> None:
    cluster.import_robots(f"amr-{index:05}" for index in range(4000))
    proxied = ProxiedOperator(cluster, create_proxy=RateLimitedProxy)
    # If another read of the resend times out, the client falls back to a longer timeout.
    for index in range(4):
        save_revocation(cluster, f"amr-{index:05}")
        assert resend_decisions(proxied) == 0
