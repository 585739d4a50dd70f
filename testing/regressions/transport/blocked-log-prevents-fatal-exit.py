#!/usr/bin/env python3
"""Fills a replica's disk while nothing reads its full log pipe. --control leaves the pipe empty."""

import os
import shutil

from transport_harness import (
    REPLICA_IP,
    require_condition,
    run_reproduction,
    send_http_request,
    wait_until,
)

OBSERVATION_S = 30


def write_until_full(descriptor):
    try:
        while True:
            os.write(descriptor, b"\n" * 4096)
    except OSError:
        os.close(descriptor)


def is_replica_ready():
    return send_http_request(f"http://{REPLICA_IP}:7416/readyz", timeout_s=2)[0] == 200


def check_bug(cluster):
    cluster.start_cluster()
    cluster.replicas[6].terminate()
    cluster.replicas[6].wait()
    os.rename("replica-6/data", "replica-6/original")
    os.mkdir("replica-6/data")
    cluster.run_command("site", "mount -t tmpfs -o size=256m,mode=700 tmpfs replica-6/data")
    try:
        shutil.copytree("replica-6/original", "replica-6/data", dirs_exist_ok=True)
        read_end, write_end = os.pipe()
        replica = cluster.start_replica(6, stdout=write_end, stderr=write_end)
        require_condition(is_replica_ready, 60, "replica 6")
        if not cluster.is_control:
            # A separate open file description, so that the replica's end stays blocking.
            write_until_full(os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK))

        write_until_full(os.open("replica-6/data/filler", os.O_WRONLY | os.O_CREAT))
        require_condition(
            lambda: cluster.import_robots(5000) or not is_replica_ready(),
            90,
            "a write error of replica 6",
        )
        os.unlink("replica-6/data/filler")
        duration_s = wait_until(
            lambda: replica.poll() is not None or is_replica_ready(), OBSERVATION_S
        )
        if duration_s is not None:
            return (
                False,
                f"replica 6 exited or recovered {duration_s:.1f} s after its disk had space again "
                f"(exit code {replica.poll()})",
            )
        replica.terminate()
        ignores_sigterm = wait_until(lambda: replica.poll() is not None, 5) is None
        os.set_blocking(read_end, False)
        os.read(read_end, 1 << 20)
        if wait_until(lambda: replica.poll() is not None, 5) is not None and ignores_sigterm:
            print(
                f"after the pipe was read, exit code {replica.poll()}: "
                f"{os.read(read_end, 1 << 20).decode().strip()[-300:]}"
            )
        return (
            True,
            f"replica 6 neither serves nor exits {OBSERVATION_S} s after a fatal write error; "
            f"ignores SIGTERM: {ignores_sigterm}",
        )
    finally:
        cluster.run_command("site", "umount --lazy replica-6/data")


run_reproduction(check_bug)
