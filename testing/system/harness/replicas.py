"""Groups of replicas, their status and their files."""

import json
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .assertions import wait_until
from .cluster import Cluster, Replica


def import_numbered_robots(cluster: Cluster, count: int = 10) -> None:
    cluster.import_robots(f"robot-{index}" for index in range(1, count + 1))


def start_servers(replicas: Iterable[Replica]) -> None:
    """Starts `replicas` without waiting."""
    for replica in replicas:
        replica.start_process()


def stop_servers(replicas: Iterable[Replica], should_kill: bool = False) -> None:
    for replica in replicas:
        if should_kill:
            replica.kill_process()
        else:
            replica.stop_process()


def replace_disk(replica: Replica) -> None:
    replica.stop_process()
    shutil.rmtree(replica.directory / "data")
    replica.start_process()


def read_status(cluster: Cluster) -> Any:
    """Returns {} if `status` prints nothing."""
    result = cluster.run_qlease("status --output json --timeout 3", check=False)
    return json.loads(result.stdout or "{}")


def wait_for_ready_count(cluster: Cluster, count: int, timeout_s: float = 60) -> None:
    description = f"{count} replicas are ready"
    wait_until(lambda: read_status(cluster).get("ready_count", 0) >= count, description, timeout_s)


def wait_for_gauge(replica: Replica, name: str, timeout_s: float = 60) -> None:
    """Waits until the metric `qlease_replica_NAME` is not zero."""
    description = f"{name} of {replica.directory.name} is not zero"
    wait_until(lambda: replica.read_metric(f"qlease_replica_{name}"), description, timeout_s)


def find_last_segment(replica: Replica, series: str = "audit") -> Path:
    return max(replica.directory.glob(f"data/{series}-*.log"))


def wait_for_equal_audit_logs(cluster: Cluster) -> int:
    """Returns the size of each replica's last audit segment."""
    paths = list(map(find_last_segment, cluster.replicas))
    wait_until(lambda: len({path.stat().st_size for path in paths}) == 1, "equal audit logs")
    return paths[0].stat().st_size


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))
