"""Replicas' key files in rotations and replacements."""

import shutil

from .harness import Cluster, Replica, Sandbox, assert_holds, update_config, wait_until
from .harness.replicas import import_numbered_robots, read_status, wait_for_gauge


def read_later_keys(replica: Replica) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in replica.directory.glob("attestation.key.*")}


def replace_replica_3(cluster: Cluster, successor: Replica, check: bool = True) -> int:
    """Starts `successor` with the newest bundle, and returns the exit code of the replacement."""
    key_file, bundle_file = (successor.directory / name for name in ("replica.pub", "new.toml"))
    result = cluster.submit_change("cluster replace-replica 3 --public-key", key_file, check=check)
    cluster.run_qlease("cluster export-bundle --out", bundle_file)
    update_config(successor.config_file, trust_bundle_file=str(bundle_file))
    successor.start_process()
    return result.returncode


def test_rotation_works_with_mounted_key_files(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox)
    for replica in cluster.replicas[:3]:
        sandbox.mount_read_only(replica.directory / "attestation.key")
    cluster.start_cluster()
    cluster.rotate_keys(1)
    for replica in cluster.replicas:
        wait_for_gauge(replica, "epoch")
        replica.wait_for_readiness(20)
    for replica in cluster.replicas[:3]:
        replica.restart_process()
        replica.wait_for_readiness(20)


def test_rotation_without_a_closing_quorum_does_not_stop_the_cluster(cluster: Cluster) -> None:
    def remove_current_key(replica: Replica) -> None:
        wait_until(lambda: read_later_keys(replica), "the next key exists")
        replica.stop_process()
        (replica.directory / "attestation.key").unlink()
        replica.start_process()
        wait_for_gauge(replica, "active")

    import_numbered_robots(cluster)
    for replica in cluster.replicas[:3]:
        remove_current_key(replica)
    cluster.submit_change("robot revoke robot-1")
    cluster.run_qlease("backup create --out before.archive --timeout 30")
    cluster.run_qlease("cluster rotate-keys --yes", check=False)
    assert cluster.get_robot_statuses()["robot-1"] == "revoked"
    cluster.submit_change("robot revoke robot-2")


def test_replaced_keys_are_not_accepted_again(cluster: Cluster) -> None:
    first, second = cluster.replicas[3], cluster.create_replica(3, "second")
    first.stop_process()
    replace_replica_3(cluster, second)
    second.wait_for_readiness()
    second.stop_process()
    shutil.rmtree(first.directory / "data")
    assert replace_replica_3(cluster, first, check=False) != 0
    assert_holds(lambda: not first.is_ready(), "the holder of the first keys is not ready", 20)


def test_replacement_on_the_same_host_never_uses_the_suspect_next_key(cluster: Cluster) -> None:
    replica = cluster.replicas[3]
    wait_until(lambda: read_later_keys(replica), "the replica has generated its next key")
    replica.stop_process()
    suspect_keys = read_later_keys(replica)
    shutil.rmtree(replica.directory / "data")
    for name in "identity.key", "attestation.key", "replica.pub":
        (replica.directory / name).unlink()
    if cluster.run_qlease("keygen replica --out-dir", replica.directory, check=False).returncode:
        # The refusal protects the directory. The replica must do so too if the files return.
        for name in suspect_keys:
            (replica.directory / name).unlink()
        keys = cluster.create_replica(3, "new-keys").directory
        for name in "identity.key", "attestation.key", "replica.pub":
            shutil.copy(keys / name, replica.directory)
        write_keys(replica, suspect_keys)
    replace_replica_3(cluster, replica)
    replica.wait_for_readiness()

    def rotate_keys() -> bool:
        cluster.run_qlease("cluster rotate-keys --yes", check=False)
        return not (replica.directory / "attestation.key").exists()

    wait_until(rotate_keys, "a rotation retires the new replica's first attestation key")
    cluster.start_replicas()
    # With only the suspect key, the replica attests if and only if the bundle has that key.
    replica.stop_process()
    for name in read_later_keys(replica):
        (replica.directory / name).unlink()
    write_keys(replica, suspect_keys)
    replica.start_process()

    def is_key_missing() -> bool:
        state = read_status(cluster)["replicas"][3]
        assert state["state"] != "ready"
        return "attestation key" in (state["problem"] or "")

    wait_until(is_key_missing, "the replica reports a missing attestation key")


def write_keys(replica: Replica, contents_by_name: dict[str, bytes]) -> None:
    for name, contents in contents_by_name.items():
        (replica.directory / name).touch(0o600)
        (replica.directory / name).write_bytes(contents)
