"""Record what clients send and receive while nodes fail. See docs/promises.md."""

import argparse
import os
import signal
import sys
from contextlib import ExitStack, closing
from pathlib import Path

from audit.history import HistoryWriter
from audit.recorder.deployment import Deployment, create_deployment
from audit.recorder.network import Network
from audit.recorder.operators import CommandLine
from audit.recorder.processes import Loops, Processes
from audit.recorder.run import Run
from audit.recorder.schedule import choose_byzantine_replicas
from audit.recorder.servers import Servers

SMALL_DURATION_S, FULL_DURATION_S = 45, 140


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit.recorder", description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and history")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--small", action="store_true", help="100 robots and five fault kinds")
    parser.add_argument(
        "--byzantine-count",
        type=int,
        default=2,
        choices=range(6),
        help="more than 2 breaks the product's assumption, to show that the check can fail",
    )
    hosts = parser.add_argument_group("separate hosts")
    hosts.add_argument(
        "--server-hosts", nargs=9, default=[], metavar="HOST", help="7 replica and 2 gateway hosts"
    )
    hosts.add_argument("--client-host", help="the host of the recorder")
    hosts.add_argument("--prepare", action="store_true", help="only create the directory")
    hosts.add_argument("--duration-s", type=int, help="the length of the load")
    hosts.add_argument("--start-at", type=int, help="the Unix time at which the load begins")
    arguments = parser.parse_args()
    if bool(arguments.server_hosts) != bool(arguments.client_host):
        parser.error("--server-hosts and --client-host require each other")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # Each run has its own loopback address, so concurrent runs can use the same ports.
    loopback_address = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
    deployment = Deployment(
        arguments.directory.resolve(),
        arguments.seed,
        arguments.small,
        arguments.client_host or loopback_address,
        arguments.server_hosts,
        arguments.duration_s or (SMALL_DURATION_S if arguments.small else FULL_DURATION_S),
    )
    if arguments.prepare or not deployment.server_hosts:
        create_deployment(deployment)
    if arguments.prepare:
        return
    with ExitStack() as stack:
        network = None
        if not deployment.server_hosts:
            network = stack.enter_context(closing(Network(deployment)))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
        writer = HistoryWriter(deployment.directory / "history.jsonl.gz")
        stack.callback(writer.close)
        processes = stack.enter_context(closing(Processes(deployment.directory / "logs", writer)))
        loops = stack.enter_context(closing(Loops(writer)))
        cli = CommandLine(deployment, writer)
        byzantine_replicas = choose_byzantine_replicas(deployment.seed, arguments.byzantine_count)
        servers = (
            Servers(deployment, processes, loops, network, cli, writer, byzantine_replicas)
            if network
            else None
        )
        Run(deployment, writer, processes, loops, cli, servers).record_history(arguments.start_at)


if __name__ == "__main__":
    main()
