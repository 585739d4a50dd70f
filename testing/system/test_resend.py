"""Saved removals: their resend, their discard, and what the console says about them."""

from typing import Any

from .harness import REPLICA_COUNT, Cluster, Console, Operator, wait_until


def save_revocation(operator: Operator, robot_ids: str) -> str:
    """Revokes while `operator` reaches no replica, and returns the digest."""
    addresses = ["127.0.0.1:7700"] * REPLICA_COUNT
    offline = operator.copy_operator("offline", replica_addresses=addresses)
    command = f"robot revoke {robot_ids} --reason stolen --yes --timeout 1"
    return str(offline.read_json(command, check=False)["decisions"][0]["digest"])


def submit_without_quorum(cluster: Cluster, console: Console, text: str) -> Any:
    for replica in cluster.replicas[4:]:
        replica.pause_process()
    request = {"selector": {"ids": [text]}, "change": {"action": "revoke"}}
    operation = console.call_api("/operations", request)[1]
    status, operation = console.call_api(f"/operations/{operation['id']}/submit", {"reason": "a"})
    assert (status, operation["is_resending"]) == (504, True)
    return operation


def test_resend_revokes_at_once_all_but_the_robots_that_gained_trust(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2"])
    digest = save_revocation(cluster, "amr-1 amr-2")
    eva = cluster.add_operator("eva")
    for command in "revoke", "reinstate":
        eva.submit_change(f"robot {command} amr-2")
    for _ in range(2):
        result = cluster.run_qlease("decision resend", check=False)
        assert (result.returncode, "`reinstate` to amr-2" in result.stderr) == (3, True)
        assert cluster.get_robot_statuses() == {"amr-1": "revoked", "amr-2": "active"}
    cluster.run_qlease("decision resend --yes")
    assert set(cluster.get_robot_statuses().values()) == {"revoked"}
    assert cluster.read_json("decision pending") == []
    eva.submit_change("robot reinstate --revoked-by", digest)
    assert set(cluster.get_robot_statuses().values()) == {"active"}


def test_resend_keeps_the_digest_that_the_first_attempt_printed(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    digest = save_revocation(cluster, "amr-1")
    cluster.run_qlease("decision resend")
    assert cluster.read_json("decision status", digest)["state"] == "acknowledged"


def test_resend_by_an_ended_key_does_not_deny_an_applied_revocation(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    eva = cluster.add_operator("eva", "--site=north", role="responder")
    for replica in cluster.replicas[4:]:
        replica.pause_process()
    result = eva.run_qlease("robot revoke amr-1 --reason stolen --yes --timeout 5", check=False)
    assert result.returncode == 4
    for replica in cluster.replicas[4:]:
        replica.resume_process()
    wait_until(lambda: cluster.get_robot_statuses()["amr-1"] == "revoked", "the commit")
    cluster.submit_change("operator set-limits eva --until 1s")
    wait_until(lambda: eva.run_qlease("robot list", check=False).returncode, "the key has ended")
    result = eva.run_qlease("decision resend", check=False)
    assert (result.returncode, "reached its end time" in result.stderr) == (4, True)
    cluster.submit_change("operator set-limits eva --until never")
    assert len(eva.read_json("decision pending")) == 1
    eva.run_qlease("decision resend")
    assert eva.read_json("decision pending") == []


def test_each_of_ten_revocations_is_lifted_alone(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    reports = [cluster.read_json(f"robot revoke amr-1 --reason {n} --yes") for n in range(10)]
    for report in reports:
        assert cluster.get_robot_statuses() == {"amr-1": "revoked"}
        cluster.submit_change("robot reinstate --revoked-by", report["decisions"][0]["digest"])
    assert cluster.get_robot_statuses() == {"amr-1": "active"}


def test_console_shows_a_discard_without_a_quorum(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    console = Console(cluster)
    operation = submit_without_quorum(cluster, console, "amr-1")
    cluster.run_qlease("decision discard", *operation["digests"])
    wait_until(
        lambda: console.call_api(f"/operations/{operation['id']}")[1]["state"] == "discarded",
        "the operation is discarded",
    )
    overview = console.call_api("/overview")[1]
    assert overview["pending_operations"] + overview["pending_errors"] == []


def test_console_names_and_dismisses_a_partly_applied_resend(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1", "amr-2", "amr-3"])
    console = Console(cluster)
    operation = submit_without_quorum(cluster, console, "amr-1, AMR-2 arm-3")
    for replica in cluster.replicas[4:]:
        replica.resume_process()
    (unread,) = wait_until(
        lambda: console.call_api("/overview")[1]["unread_operations"], "the result is final"
    )
    assert "applied to 2 of its IDs" in unread["message"]
    assert "arm-3" in unread["message"]
    assert console.call_api(f"/operations/{operation['id']}/dismiss", {})[0] == 200
    overview = console.call_api("/overview")[1]
    assert overview["unread_operations"] + overview["pending_errors"] == []
    assert cluster.read_json("decision pending") == []
