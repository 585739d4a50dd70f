#!/usr/bin/env python3
"""Usage: restore-interrupted-blocks-reinstatement.py PATH_TO_QLEASE [--control].

The control does not interrupt the restore.
"""

import contextlib
import socket
import sys
import threading
from collections import Counter
from pathlib import Path

from recovery_harness import (
    IS_CONTROL,
    QLEASE,
    Cluster,
    compute_sha256,
    kill_process,
    run_reproduction,
    start_process,
    wait_until,
)

# One decision restores 5,000 robots as revoked.
ROBOT_COUNT = 30_000
# The operator's link fails after this many bytes to a replica, which hold some of the six
# decisions.
UPLOAD_SIZE_MAX = 1_500_000


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_bytes(source, destination, remaining_size):
    with contextlib.suppress(OSError):
        while remaining_size > 0 and (data := source.recv(65536)):
            destination.sendall(data)
            remaining_size -= len(data)


def accept_connections(listener, replica_port):
    while True:
        client, replica = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", replica_port)),
        )
        start_thread(forward_bytes, client, replica, UPLOAD_SIZE_MAX)
        start_thread(forward_bytes, replica, client, sys.maxsize)


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    rows = [
        f"amr-{index},north,dock,{compute_sha256(str(index))}\n" for index in range(ROBOT_COUNT)
    ]
    Path("robots.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
    old_cluster.run_client("robot", "import", "robots.csv", "--yes", "--timeout=60")
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster(
        "new", "--backup", "backup.archive", "--backup-trust-bundle", old_cluster.bundle_file
    )
    if not IS_CONTROL:
        for index in range(7):
            start_thread(
                accept_connections, socket.create_server(("127.0.0.1", 7600 + index)), 7400 + index
            )
        proxy_config_file = cluster.directory / "proxy.toml"
        proxy_config_file.write_text(cluster.config_file.read_text().replace(":740", ":760"))
        options = [
            "--config",
            proxy_config_file,
            "--trust-bundle",
            old_cluster.bundle_file,
            "--unconfirmed-out=first.txt",
            "--yes",
        ]
        process = start_process(
            "restore.log", QLEASE, "backup", "restore", "backup.archive", *options
        )
        wait_until(cluster.get_robot_statuses, "the first restored robots", 40)
        kill_process(process)
        print(Path("restore.log").read_text())
    result = cluster.restore_backup(
        old_cluster,
        "--unconfirmed-out",
        "first.txt" if IS_CONTROL else "second.txt",
        "--timeout=60",
    )
    print(result.stdout)
    result.check_returncode()
    assert f"{ROBOT_COUNT} already known" not in result.stdout, (
        "the first restore had finished before the interruption"
    )
    result = cluster.run_client(
        "robot",
        "reinstate",
        "--ids-from=first.txt",
        "--reason=reviewed",
        "--yes",
        "--timeout=60",
        check=False,
    )
    print(result.stderr[-1200:])
    counts = Counter(cluster.get_robot_statuses().values())
    return (
        counts["active"] != ROBOT_COUNT,
        f"step 4 of the runbook exits with {result.returncode}, and {counts['active']} of "
        f"{ROBOT_COUNT} robots are active",
    )


run_reproduction(reproduce_bug)
