"""A command's exit code and output state what it did, and it destroys no file."""

import json
import socket
import threading
import unicodedata
from contextlib import suppress
from pathlib import Path

import pytest

from .harness import Cluster, Console, Sandbox, TcpProxy, run_command, wait_until
from .harness.submission import ProxiedOperator, get_robot_status


def test_exit_handler_of_a_library_does_not_abort(shared_cluster: Cluster) -> None:
    """The handler of AWS-LC aborts beside a TLS handshake, about once in 900 commands."""
    source = "void abort(void); __attribute__((destructor)) static void end(void) { abort(); }"
    run_command("cc -shared -fPIC -o handler.so -x c -", input_text=source)
    operator = shared_cluster.copy_operator("preloaded")
    operator.environment["LD_PRELOAD"] = str(Path("handler.so").resolve())
    assert "north" in operator.run_qlease("site list").stdout


def test_decomposed_label_is_measured_after_normalization(shared_cluster: Cluster) -> None:
    value = unicodedata.normalize("NFD", "\uc810\uac80" * 15)
    shared_cluster.import_robots(["korean-label"], labels=f"note={value}")
    assert get_robot_status(shared_cluster, "korean-label") == "active"


def test_export_with_greek_question_mark_is_imported_unchanged(shared_cluster: Cluster) -> None:
    shared_cluster.import_robots(["greek-label"])
    shared_cluster.submit_change("robot label greek-label --set note=a\N{GREEK QUESTION MARK}b")
    shared_cluster.run_qlease("robot export greek-label --out export.csv")
    assert "1 unchanged" in shared_cluster.submit_change("robot import export.csv").stdout


def test_output_option_replaces_no_secret_or_link(cluster: Cluster) -> None:
    Path("target.csv").write_text("old")
    Path("link.csv").symlink_to("target.csv")
    cluster.run_qlease("robot export --out link.csv", check=False)
    assert Path("link.csv").is_symlink()
    for path in Console(cluster).token_file, cluster.config_file.with_name("operator.key"):
        secret = path.read_bytes()
        cluster.run_qlease("robot export --out", path, check=False)
        assert path.read_bytes() == secret


def test_last_two_of_ten_revocations_are_lifted_together(shared_cluster: Cluster) -> None:
    shared_cluster.import_robots(["often-revoked"])
    command = "robot revoke often-revoked --yes --timeout 60 --reason"
    reports = [shared_cluster.read_json(command, f"alarm-{index}") for index in range(10)]
    options = [f"--revoked-by={report['decisions'][0]['digest']}" for report in reports]
    for selection, expected in (
        (options[:-2], "revoked"),
        (options[:-1], "revoked"),
        (options[-2:], "active"),
    ):
        shared_cluster.submit_change("robot reinstate", *selection, check=False)
        assert get_robot_status(shared_cluster, "often-revoked") == expected


def test_proposal_of_removed_approver_is_rejected_each_time(cluster: Cluster) -> None:
    approver = cluster.add_operator("approver")
    key_file = cluster.create_operator("eva").config_file.with_name("operator.pub")
    cluster.run_qlease("operator add eva --role viewer --propose proposal --public-key", key_file)
    approver.run_qlease("decision approve proposal --yes")
    cluster.submit_change("operator remove approver")
    assert cluster.run_qlease("decision submit proposal --timeout 20", check=False).returncode == 3
    result = cluster.run_qlease("decision submit proposal --timeout 40 --output json", check=False)
    assert result.returncode == 3 and json.loads(result.stdout)


def test_enrolment_before_the_receipts_of_a_block_is_no_success(cluster: Cluster) -> None:
    eva = ProxiedOperator(cluster, cluster.add_operator("eva"))
    for index in range(3):
        robot_id = f"new-{index}"
        eva.set_connected(False)
        revocation = eva.start_qlease(f"robot revoke {robot_id} --block-unknown --reason a --yes")
        revocation.wait_for_log("Sending decision")
        eva.set_connected(True)
        revocation.wait_for_log("Submitted decision")
        cluster.submit_change(
            f"robot enrol {robot_id} --site north --key-hash {index + 1:064}", check=False
        )
        assert revocation.wait_for_exit() != 0 or get_robot_status(cluster, robot_id) != "active"


@pytest.mark.parametrize("attempt_index", range(3))
def test_enrolment_between_two_reads_is_no_success(cluster: Cluster, attempt_index: int) -> None:
    """The search for other spellings finds the ID itself, and then the link fails."""
    is_holding, is_released = threading.Event(), threading.Event()
    has_response: dict[socket.socket, bool] = {}

    class HoldingProxy(TcpProxy):
        def forward_bytes(
            self, source: socket.socket, destination: socket.socket, is_response: bool
        ) -> None:
            request_index = 0
            with suppress(OSError):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := source.recv(65536):
                    if is_response:
                        has_response[destination] = True
                    elif is_released.is_set():
                        continue
                    else:
                        request_index += has_response.pop(source, False)
                        # The search follows the handshake and the read of the given IDs.
                        if request_index >= 2:
                            is_holding.set()
                            is_released.wait()
                    destination.sendall(data)

    eva = ProxiedOperator(cluster, cluster.add_operator("eva"), HoldingProxy)
    revocation = eva.start_qlease("robot revoke amr-1 --reason stolen --yes --timeout 3")
    is_holding.wait(5)
    cluster.import_robots(["amr-1"])
    is_released.set()
    assert revocation.wait_for_exit() != 0 or get_robot_status(cluster) != "active"


def test_doctor_does_not_call_recovering_replica_stopped(cluster: Cluster) -> None:
    replica = cluster.replicas[0]
    for stopped_replica in cluster.replicas[:4]:
        stopped_replica.kill_process()
    replica.start_process()
    wait_until(lambda: replica.read_endpoint("livez")[0] == 200, "the replica runs")
    outputs = (
        cluster.run_qlease("doctor", replica.config_file, check=False).stdout for _ in range(3)
    )
    assert not all("the replica does not run" in output for output in outputs)


def test_second_cluster_of_a_key_keeps_the_first_bundle(cluster: Cluster, sandbox: Sandbox) -> None:
    def read_bundles() -> set[bytes]:
        paths = (path for path in cluster.config_file.parent.rglob("*") if path.is_file())
        return {path.read_bytes() for path in paths if path.stat().st_size > 20_000}

    second = Cluster(sandbox, "second", 7800)
    second.start_replicas()
    key_file = cluster.config_file.with_name("operator.key")
    second.submit_change(
        "operator add shared --role administrator --public-key", key_file.with_suffix(".pub")
    )
    cluster.rotate_keys(1)
    wait_until(lambda: cluster.run_qlease("status") and read_bundles(), "the bundle")
    first_bundles = read_bundles()
    second.rotate_keys(1)
    second.copy_operator("shared", key_file=str(key_file)).run_qlease("robot list")
    assert first_bundles < read_bundles()


def test_site_apply_reports_the_site_that_it_reopened(cluster: Cluster) -> None:
    """The deployment file still lists a retired site, whose gateway key is withdrawn."""
    replicas = ", ".join(
        f'{{ host = "r{index}.test", failure_domain = "{index}" }}' for index in range(7)
    )
    Path("deployment.toml").write_text(f"""
        format_version = 1
        package_file = "qlease.deb"
        operator_key_file = "cluster/admin/operator.key"
        administrators = {{ admin = "cluster/admin/operator.pub" }}
        replicas = [{replicas}]
        sites = [{{ name = "south", zones = ["dock"], gateways = [{{ host = "g.test" }}] }}]""")
    command = "site apply deployment.toml --hosts-dir hosts"
    cluster.run_qlease("keygen gateway --site south --name g.test --out-dir hosts/g.test")
    cluster.submit_change(command)
    for names in "dock quay", "quay dock":
        cluster.submit_change(f"zone rename {names} --site south")
        assert "Nothing to add" in cluster.submit_change(command).stdout
    cluster.submit_change("site retire south")
    output = cluster.submit_change(command, check=False).stdout
    is_reopened = any(site["name"] == "south" for site in cluster.read_json("site list"))
    assert not is_reopened or "site south" in output.splitlines()
