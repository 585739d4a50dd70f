"""The console's previews and submissions, with bad requests and a failing link."""

import json
import time

import pytest

from .harness import Cluster, Console, assert_holds, poll_until, wait_until
from .harness.submission import (
    ProxiedOperator,
    create_preview,
    fill_pending_directory,
    get_robot_status,
    list_pending_digests,
    save_revocation,
    submit_preview,
)

ADMISSION = "robot admit amr-1 --to-zone aisle"
# A console ends an attempt to send a saved decision within this time.
ATTEMPT_DURATION_S = 13


@pytest.fixture
def cluster(cluster: Cluster) -> Cluster:
    cluster.import_robots(["amr-1", "amr-2"])
    return cluster


def add_responder(cluster: Cluster, site: str = "north") -> ProxiedOperator:
    return ProxiedOperator(cluster, cluster.add_operator("eva", "--site", site, role="responder"))


def test_empty_change_and_unused_field_are_refused(cluster: Cluster) -> None:
    console = Console(cluster)
    status, error = console.call_api("/operations")
    assert (status, error["code"]) == (405, "invalid_request")
    for change in (
        {"action": "remove_zones", "zones": []},
        {"action": "update_labels", "label": {"firmware": "2.1"}},
        {"action": "revoke", "zones": ["aisle"]},
    ):
        status, operation = console.call_api(
            "/operations", {"selector": {"ids": ["amr-1"]}, "change": change}
        )
        if status == 200:
            status, operation = submit_preview(console, operation["id"])
        assert 400 <= status < 500, operation


def test_failed_edit_ends_the_preview(cluster: Cluster) -> None:
    console = Console(cluster)
    operation_id = create_preview(console)
    edit = {"selector": {"ids": ["amr-2"], "site": "nroth"}, "change": {"action": "revoke"}}
    assert console.call_api("/operations", edit | {"replaces": operation_id})[0] != 200
    submit_preview(console, operation_id)
    assert get_robot_status(cluster) == "active"


def test_robot_of_another_site_is_counted_once(cluster: Cluster) -> None:
    cluster.create_site("south")
    eva = add_responder(cluster, "south")
    console = Console(eva)
    eva.set_connected(False)
    operation_id = create_preview(console)
    eva.set_connected(True)
    wait_until(lambda: submit_preview(console, operation_id)[0] == 409, "the rejection")
    report = submit_preview(console, operation_id)[1]["report"]
    rejections = [entry for entry in report["entries"] if entry["result"] == "rejected"]
    assert len(report["not_applied"] + rejections) == 1


def test_repeated_submission_reports_no_false_success(cluster: Cluster) -> None:
    eva = ProxiedOperator(cluster, cluster.add_operator("eva"))
    console = Console(eva)
    operation_id = create_preview(console)
    eva.set_connected(False)
    status, operation = submit_preview(console, operation_id)
    assert status in (503, 504)
    # The shorter timeout of the preview does not apply to the submission.
    assert "no quorum within 10s" in operation["report"]["decisions"][0]["error"]
    cluster.submit_change(ADMISSION)
    eva.set_connected(True)
    wait_until(lambda: submit_preview(console, operation_id)[0] not in (503, 504), "a result")
    assert submit_preview(console, operation_id)[0] != 200 or get_robot_status(cluster) == "revoked"


@pytest.mark.parametrize("admission_time", ["before", "after"])
def test_unsaved_revocation_is_applied_or_reported(cluster: Cluster, admission_time: str) -> None:
    eva = add_responder(cluster)
    if admission_time == "before":
        cluster.submit_change(ADMISSION)
    fill_pending_directory(eva)
    eva.set_connected(False)
    console = Console(eva)
    operation_id = create_preview(console)
    status, operation = submit_preview(console, operation_id)
    assert status == 503 and operation["is_resending"]
    if admission_time == "after":
        cluster.submit_change(ADMISSION)
    eva.set_connected(True)
    wait_until(
        lambda: not console.call_api(f"/operations/{operation_id}")[1]["is_resending"], "the resend"
    )

    def is_revoked_or_reported() -> bool:
        overview = console.call_api("/overview")[1]
        is_reported = overview["pending_errors"] or overview["pending_operations"]
        return bool(is_reported) or get_robot_status(cluster) == "revoked"

    wait_until(is_revoked_or_reported, "the revocation or an alert", 15, 0.3)


def test_earlier_admission_holds_no_saved_revocation(cluster: Cluster) -> None:
    eva = add_responder(cluster)
    cluster.submit_change("robot admit amr-2 --to-zone aisle")
    for command in "robot list", "audit list":
        eva.run_qlease(command)
    Console(eva)
    # The console reads the log in this time.
    time.sleep(4)
    eva.set_connected(False)
    save_revocation(eva, "amr-1 amr-2")
    eva.set_connected(True)
    wait_until(lambda: get_robot_status(cluster) == "revoked", "the revocation", 25, 0.3)


def test_rejection_of_saved_revocation_is_reported(cluster: Cluster) -> None:
    digest = save_revocation(cluster, "amr-l")
    console = Console(cluster)
    wait_until(
        lambda: cluster.run_qlease("decision status", digest, check=False).returncode == 3,
        "the rejection",
    )
    poll_until(lambda: not list_pending_digests(cluster), 15, 0.3)
    time.sleep(3)
    overview = json.dumps(console.call_api("/overview")[1])
    is_reported = digest in overview or "amr-l" in overview
    assert is_reported or cluster.run_qlease("decision resend", check=False).returncode != 0


def test_discarded_revocation_is_not_sent(cluster: Cluster) -> None:
    proxied = ProxiedOperator(cluster)
    Console(proxied)
    proxied.set_connected(False)
    digest = save_revocation(cluster)
    # The console scans the pending directory every 2 s.
    time.sleep(4)
    proxied.run_qlease("decision discard", digest)
    time.sleep(ATTEMPT_DURATION_S)
    proxied.set_connected(True)
    assert_holds(lambda: get_robot_status(cluster) == "active", "amr-1 is active", 12, 0.3)


def test_discarded_revocation_is_not_corrected(cluster: Cluster) -> None:
    proxied = ProxiedOperator(cluster)
    Console(proxied)
    proxied.set_connected(False)
    for replica in cluster.replicas[4:]:
        replica.pause_process()
    cluster.run_qlease("robot revoke AMR-1 --reason incident --yes --timeout 1", check=False)
    (digest,) = list_pending_digests(cluster)
    for replica in cluster.replicas[4:]:
        replica.resume_process()
    wait_until(
        lambda: cluster.run_qlease("decision status", digest, check=False).returncode == 3,
        "the rejection",
    )
    # The console scans the pending directory every 2 s.
    time.sleep(6)
    cluster.run_qlease("decision discard", digest)
    time.sleep(ATTEMPT_DURATION_S)
    proxied.set_connected(True)
    assert_holds(lambda: get_robot_status(cluster) == "active", "amr-1 is active", 15, 0.3)
