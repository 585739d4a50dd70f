"""The operator's files and environment, which must never block a revocation."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from .harness import Cluster, Operator, run_command, update_config

OPERATOR_UID = 4101


def assert_revocation_applies(cluster: Cluster, operator: Operator, robot_id: str) -> str:
    """Returns the revocation's standard error."""
    cluster.import_robots([robot_id])
    result = operator.run_qlease("robot revoke --reason=test --yes", robot_id)
    assert cluster.get_robot_statuses()[robot_id] == "revoked"
    return result.stderr


@pytest.mark.parametrize(
    "name", ["QLEASE_TIMEOUT", "QLEASE_LOG", "QLEASE_LOG_FORMAT", "TOKIO_WORKER_THREADS"]
)
def test_empty_or_invalid_variable_is_ignored(shared_cluster: Cluster, name: str) -> None:
    operator = shared_cluster.copy_operator(name)
    for index, value in enumerate(["", " ", "10s", "-1"]):
        operator.environment[name] = value
        notes = assert_revocation_applies(shared_cluster, operator, f"{name}-{index}")
        assert name in notes or not value.strip()


def test_empty_config_variable_does_not_hide_option(shared_cluster: Cluster) -> None:
    operator = shared_cluster.copy_operator("empty-config")
    operator.environment["QLEASE_CONFIG"] = ""
    operator.run_qlease("status --config", operator.config_file)
    assert "no operator configuration" in operator.run_qlease("status", check=False).stderr


def test_local_faults_are_warnings_for_a_revocation(cluster: Cluster) -> None:
    cluster.submit_change("cluster rotate-keys")
    operator = cluster.add_operator("eva")
    operator.run_qlease("robot list")
    directory = operator.config_file.parent
    (bundle_file,) = directory.glob("*.newest-bundle.toml")
    bundle_file.write_text("damaged")
    (directory / "operator.key").chmod(0o644)
    shutil.rmtree(directory / "operator.pending", ignore_errors=True)
    (directory / "operator.pending").touch()
    assert operator.run_qlease("robot list", check=False).returncode == 1
    notes = assert_revocation_applies(cluster, operator, "amr-1")
    assert "chmod 600" in notes
    assert bundle_file.name in notes


@pytest.mark.parametrize("umask", [0o027, 0o077])
def test_files_of_root_belong_to_the_owner_of_the_key(cluster: Cluster, umask: int) -> None:
    cluster.import_robots(["amr-1", "amr-2"])
    home = Path("home")
    cluster.sandbox.directory.chmod(0o755)
    home.mkdir()
    key_file = cluster.config_file.with_name("operator.key")
    for path in cluster.config_file, key_file, cluster.trust_bundle_file, cluster.program:
        shutil.copy(path, home)
    update_config(home / "operator.toml", trust_bundle_file="trust-bundle.toml")
    shutil.copy(home / "operator.toml", home / "offline.toml")
    update_config(home / "offline.toml", replica_addresses=["127.0.0.1:7700"] * 7)
    run_command("chown", "--recursive", f"{OPERATOR_UID}:{OPERATOR_UID}", home)
    cluster.submit_change("cluster rotate-keys")

    def run_as(uid: int, command: str) -> int:
        words = [f"./{cluster.program.name}", *command.split()]
        return subprocess.run(words, cwd=home, user=uid, group=uid, umask=umask).returncode

    assert run_as(0, "robot list --config=operator.toml") == 0
    revocation = "robot revoke --reason=test --yes"
    assert run_as(0, f"{revocation} amr-1 --config=offline.toml --timeout=1") == 5
    assert {path.stat().st_uid for path in home.rglob("*")} == {OPERATOR_UID}
    assert run_as(OPERATOR_UID, f"{revocation} amr-2 --config=operator.toml") == 0
    assert run_as(OPERATOR_UID, "decision resend --config=operator.toml") == 0
    assert set(cluster.get_robot_statuses().values()) == {"revoked"}


@pytest.mark.parametrize("is_directory_read_only", [False, True])
def test_output_is_written_to_a_mounted_file(
    cluster: Cluster, is_directory_read_only: bool
) -> None:
    cluster.import_robots(["amr-1"])
    directory = Path("output").resolve()
    directory.mkdir()
    for name in "robots.csv", "bundle.toml":
        (directory / name).touch()
    if is_directory_read_only:
        cluster.sandbox.mount_read_only(directory)
    Path("robots.csv").write_text("stale\n" * 1000)
    Path("bundle.toml").touch()
    for name in "robots.csv", "bundle.toml":
        run_command("mount", "--bind", name, directory / name)
    cluster.run_qlease("robot export --out output/robots.csv")
    assert Path("robots.csv").read_text() == cluster.run_qlease("robot export").stdout
    cluster.run_qlease("cluster export-bundle --out output/bundle.toml")
    bundle = Path("bundle.toml").read_text()
    assert bundle == cluster.trust_bundle_file.read_text()
    result = cluster.run_qlease("cluster export-bundle --out output/bundle.toml", check=False)
    assert result.returncode == 1
    assert is_directory_read_only or "mount its directory" in result.stderr
    assert Path("bundle.toml").read_text() == bundle


@pytest.mark.parametrize("command", ["robot export", "backup create"])
@pytest.mark.parametrize(("error", "exit_code"), [("EINVAL", 0), ("EOPNOTSUPP", 0), ("EIO", 1)])
def test_only_an_unsupported_directory_sync_is_a_warning(
    shared_cluster: Cluster, error: str, exit_code: int, command: str
) -> None:
    share = Path(f"{error}-{command.split()[0]}").resolve()
    share.mkdir()
    result = run_command(
        *("strace", "-f", "-o", os.devnull, "-P", share, f"-einject=fsync,fdatasync:error={error}"),
        *(shared_cluster.program, *command.split(), "--out", share / "output"),
        check=False,
        environment=shared_cluster.environment,
    )
    assert result.returncode == exit_code, result.stderr
    assert ("cannot sync the directory" in result.stderr) == (exit_code == 0)
    if command == "backup create" and exit_code == 0:
        bundle_option = f"--trust-bundle={shared_cluster.trust_bundle_file}"
        shared_cluster.run_qlease("backup verify", share / "output", bundle_option)
