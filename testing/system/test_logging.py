"""Servers whose log output blocks."""

import os
from contextlib import suppress

from .harness import Cluster, wait_until


def test_blocked_log_does_not_prevent_fatal_exit(cluster: Cluster) -> None:
    replica = cluster.replicas[6]
    replica.stop_process()
    data_directory = replica.directory / "data"
    cluster.sandbox.mount_small_disk(data_directory, 256 * 1024)
    replica.log_file = replica.directory / "pipe"
    os.mkfifo(replica.log_file)
    # This is a separate open file description, so the replica's end stays blocking.
    pipe = os.open(replica.log_file, os.O_RDWR | os.O_NONBLOCK)
    cluster.sandbox.callback(os.close, pipe)
    replica.start_process()
    replica.wait_for_readiness()
    with suppress(BlockingIOError):
        while os.write(pipe, b"\n" * 4096):
            pass
    filler_file = cluster.sandbox.fill_disk(data_directory)

    def cause_write_error() -> bool:
        cluster.import_robots(cluster.sandbox.create_name("amr") for _ in range(5000))
        return not replica.is_ready()

    wait_until(cause_write_error, "a write error", 90)
    filler_file.unlink()
    wait_until(lambda: not replica.is_running() or replica.is_ready(), "an exit or a recovery", 30)
