"""What a cluster keeps across a recovery, and backups of damaged data directories."""

import csv
import os
import re
import shutil
import struct
from pathlib import Path
from typing import Any

from .harness import Cluster, Console, Gateway, Sandbox, run_command, update_config, wait_until
from .harness.vda5050 import Vehicle, import_vehicles, start_broker, start_proxy

FRAME_HEADER_SIZE = 20


def kill_servers(cluster: Cluster) -> None:
    for server in *cluster.replicas, *cluster.gateways:
        server.kill_process()


def restore_backup(old: Cluster) -> Cluster:
    """Starts a cluster from backup.archive, at the addresses of the stopped cluster `old`."""
    options = ["--backup=backup.archive", f"--backup-trust-bundle={old.trust_bundle_file}"]
    options += ["--single-cluster", "--assume-no-later-revocations"]
    new = Cluster(old.sandbox, "new", init_options=options, adds_administrator=False)
    update_config(new.config_file, key_file=str(old.config_file.with_name("operator.key")))
    new.start_replicas()
    return new


def recover_cluster(old: Cluster) -> Cluster:
    old.run_qlease("backup create --out backup.archive --timeout 60")
    kill_servers(old)
    return restore_backup(old)


def create_offline_backup(cluster: Cluster, *indexes: int, name: str = "backup") -> Any:
    directories = [cluster.replicas[index].directory / "data" for index in indexes]
    return cluster.read_json(f"backup create --out {name}.archive --data-dir", *directories)


def revoke_with_five_replicas(cluster: Cluster) -> tuple[Path, int]:
    """Returns replica 0's commit log and its size before the revocation. 5 and 6 lack that."""
    cluster.import_robots(["amr-1"])
    for replica in cluster.replicas[5:]:
        replica.kill_process()
    commit_file = max(cluster.replicas[0].directory.glob("data/commits-*.log"))
    previous_size = commit_file.stat().st_size
    cluster.submit_change("robot revoke amr-1")
    kill_servers(cluster)
    return commit_file, previous_size


def test_backup_with_damaged_last_commit_hides_no_revocation(cluster: Cluster) -> None:
    commit_file, _ = revoke_with_five_replicas(cluster)
    contents, offset = bytearray(commit_file.read_bytes()), 0
    while offset < len(contents):
        (length,) = struct.unpack_from("<I", contents, offset + FRAME_HEADER_SIZE - 4)
        offset += FRAME_HEADER_SIZE + length
    contents[offset - length // 2] ^= 1
    commit_file.write_bytes(contents)
    if create_offline_backup(cluster, 0, 5, 6)["is_complete"]:
        assert restore_backup(cluster).get_robot_statuses() == {"amr-1": "revoked"}


def test_directory_without_progress_record_does_not_count(cluster: Cluster) -> None:
    commit_file, previous_size = revoke_with_five_replicas(cluster)
    os.truncate(commit_file, previous_size)
    commit_file.with_name("progress.marks").unlink()
    assert not create_offline_backup(cluster, 0, 5, 6)["is_complete"]


def test_truncated_database_is_skipped(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    cluster.submit_change("robot revoke amr-1")
    kill_servers(cluster)
    database_file = cluster.replicas[0].directory / "data/state.redb"
    original_size = database_file.stat().st_size
    for size in original_size - 4096, original_size // 2, 4096, 100:
        os.truncate(database_file, size)
        assert create_offline_backup(cluster, 0, 1, 2, 3, name=str(size))["is_complete"]


def test_over_2_mib_of_zone_names_are_restored(cluster: Cluster) -> None:
    def list_zones(source: Cluster) -> dict[str, list[str]]:
        return {
            site["name"]: site["zone_names"] for site in source.read_json("site list --timeout 60")
        }

    for index in range(31):
        cluster.create_site(f"site-{index}", ",".join(f"{zone:064}" for zone in range(1000)))
    expected = list_zones(cluster)
    new = recover_cluster(cluster)
    new.run_qlease("backup create --out new.archive --timeout 60")
    assert list_zones(new) == expected


def test_event_stream_of_lost_cluster_does_not_resume_silently(cluster: Cluster) -> None:
    def read_events(console: Console, *options: str) -> tuple[int, str]:
        """Returns the HTTP status and the text that the stream sends within 6 s."""
        authorization = f"Authorization: Bearer {console.token_file.read_text().strip()}"
        url = f"{console.url}/api/v1/events?after=0"
        command = "curl -sN --noproxy * --max-time 6 -w %{http_code} -H"
        output = run_command(command, authorization, *options, url, check=False).stdout
        return int(output[-3:]), output[:-3]

    for index in range(8):
        cluster.import_robots([f"amr-{index}"])
    console = Console(cluster)
    last_id = re.findall(r"(?m)^id: ?(.*)$", read_events(console)[1])[-1]
    console.process.kill_process()
    new = recover_cluster(cluster)
    console = Console(new)
    new.run_qlease("robot revoke amr-1 --reason stolen --yes")
    status, text = read_events(console, "-H", f"Last-Event-ID: {last_id}")
    assert "stolen" in read_events(console)[1]
    assert status != 200 or "\ndata:" in text


def test_export_carries_retired_keys_to_another_cluster(cluster: Cluster, sandbox: Sandbox) -> None:
    retired_key, active_key, header = "1" * 64, "3" * 64, "id,site,zones,key_hash,status\n"
    for robot_id, key in ("amr-1", retired_key), ("amr-3", active_key):
        cluster.submit_change(f"robot enrol {robot_id} --site north --zone dock --key-hash {key}")
    cluster.submit_change("robot retire amr-1")
    cluster.run_qlease("robot export --out robots.csv")
    kill_servers(cluster)
    new = Cluster(sandbox, "new")
    new.start_cluster()
    new.submit_change("robot import robots.csv")
    enrolment = f"robot enrol amr-2 --site north --key-hash {retired_key}"
    assert new.submit_change(enrolment, check=False).returncode == 3
    assert new.read_json("robot import robots.csv")["retired_key_count"] == 0

    Path("keys.csv").write_text(f"{header},,,{active_key},retired\n")
    result = new.submit_change("robot import keys.csv", check=False)
    assert result.returncode == 1 and "robot amr-3 has it" in result.stderr

    # These need several pages.
    keys = {os.urandom(32).hex() for _ in range(40_000)}
    Path("keys.csv").write_text(header + "".join(f",,,{key},retired\n" for key in keys))
    new.submit_change("robot import keys.csv")
    new.run_qlease("robot export --out all.csv --timeout 60")
    rows = csv.DictReader(Path("all.csv").read_text().splitlines())
    assert {row["key_hash"] for row in rows if not row["id"]} == keys | {retired_key}
    new.submit_change("robot revoke --ids-from all.csv")
    assert new.get_robot_statuses() == {"amr-1": "retired", "amr-3": "revoked"}


def test_replaced_replica_key_stays_refused(cluster: Cluster) -> None:
    command = "cluster replace-replica 6 --public-key"
    successor_key = cluster.create_replica(6, "successor").directory / "replica.pub"
    wait_until(
        lambda: not cluster.submit_change(command, successor_key, check=False).returncode, command
    )
    new = recover_cluster(cluster)

    def is_refused_as_replaced() -> bool:
        """A replacement also fails while the replicas have not registered their next keys."""
        replaced_key = cluster.replicas[6].directory / "replica.pub"
        result = new.submit_change(command, replaced_key, check=False)
        assert result.returncode != 0
        return bool(re.search("replaced|retired|earlier", result.stderr))

    wait_until(is_refused_as_replaced, "the refusal", 90, 0.3)


def list_connection_states(cluster: Cluster) -> list[bool]:
    return [key["is_connected"] for key in cluster.read_json("gateway-key list")["keys"]]


def withdraw_superseded_keys(cluster: Cluster, gateway: Gateway, key_count: int) -> int:
    """Starts `gateway` with the last of `key_count` keys, and returns how many keys remain."""
    update_config(gateway.config_file, trust_bundle_file=str(cluster.trust_bundle_file))
    gateway.start_process()
    expected = [False] * (key_count - 1) + [True]
    wait_until(lambda: list_connection_states(cluster) == expected, "the gateway", 90, 0.3)
    # The replicas that answer first may not all have the gateway's connection yet.
    command = "gateway-key withdraw --superseded"
    wait_until(lambda: not cluster.submit_change(command, check=False).returncode, command)
    return len(list_connection_states(cluster))


def test_superseded_gateway_key_is_withdrawn(cluster: Cluster) -> None:
    cluster.run_qlease("keygen gateway --site north --name north-0 --out-dir old-key")
    cluster.submit_change("gateway-key add old-key/gateway.pub")
    (gateway,) = cluster.create_gateways(1)
    assert withdraw_superseded_keys(recover_cluster(cluster), gateway, 2) == 1


def test_gateway_keys_of_one_decision_get_no_order(cluster: Cluster) -> None:
    (gateway,) = cluster.create_gateways(1)
    directories = {}
    for directory in "key-0", "key-1", "key-2":
        result = cluster.run_qlease(
            "keygen gateway --site north --name north-0 --out-dir", directory
        )
        directories[(result.stdout + result.stderr).split()[-1]] = directory
    cluster.submit_change(
        "gateway-key add", *(f"{name}/gateway.pub" for name in directories.values())
    )
    # The gateway uses the key with the highest fingerprint.
    shutil.move(f"{directories[max(directories)]}/gateway.key", gateway.directory / "gateway.key")
    assert withdraw_superseded_keys(recover_cluster(cluster), gateway, 4) == 3


def test_resend_names_saved_revocation_of_lost_cluster(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    for replica in cluster.replicas[3:]:
        replica.kill_process()
    result = cluster.run_qlease("robot revoke amr-1 --reason test --yes --timeout 3", check=False)
    assert result.returncode in (4, 5)
    (decision,) = cluster.read_json("decision pending")
    kill_servers(cluster)
    create_offline_backup(cluster, 0, 1, 2)
    new = restore_backup(cluster)
    status = new.get_robot_statuses()["amr-1"]
    result = new.run_qlease("decision resend --yes", check=False)
    is_named = any(
        text in result.stdout + result.stderr for text in ("amr-1", decision["digest"][:8])
    )
    assert status == "revoked" or is_named or result.returncode != 0


def test_bridge_pauses_restored_vehicles_that_left_untrusted(cluster: Cluster) -> None:
    names = ["revoked", "retired", "released", "moved"]
    cluster.create_site("south")
    import_vehicles(cluster, {name: name for name in names})
    cluster.submit_change("robot revoke", *names)
    cluster.submit_change("robot retire retired released")
    cluster.submit_change("robot release released")
    cluster.submit_change("robot move moved --to-site south --to-zone dock")
    new = recover_cluster(cluster)
    start_broker(cluster.sandbox)
    vehicles = [Vehicle(cluster.sandbox, name) for name in names]
    start_proxy(new)
    for vehicle in vehicles:
        vehicle.wait_for_pause()
