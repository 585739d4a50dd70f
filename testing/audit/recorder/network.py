"""TCP proxies that give a local cluster wide-area delays and partitions."""

import asyncio
import contextlib
import multiprocessing
import time
from collections.abc import Iterable
from functools import partial
from itertools import product

from audit.recorder.deployment import NODES, REPLICAS, Deployment

# Nodes are at seven locations on a line, which gives round trips of 10 to 70 ms.
DELAY_STEP_S = 0.005
CHUNK_BYTES, QUEUE_CHUNK_COUNT = 65_536, 256


class Network:
    """One proxy process for each replica. Create it before any thread, because it forks."""

    def __init__(self, deployment: Deployment) -> None:
        context = multiprocessing.get_context("fork")
        self._deployment = deployment
        self._is_blocked = {link: context.RawValue("b") for link in product(NODES, NODES)}
        self._proxies = [
            context.Process(target=self._run_proxy, args=(replica,), daemon=True)
            for replica in REPLICAS
        ]
        for proxy in self._proxies:
            proxy.start()

    def block_traffic(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Hold what `senders` send to `receivers`, without closing a connection."""
        for link in product(senders, receivers):
            self._is_blocked[link].value = 1

    def heal_partition(self) -> None:
        for is_blocked in self._is_blocked.values():
            is_blocked.value = 0

    def close(self) -> None:
        for proxy in self._proxies:
            proxy.kill()
            proxy.join()

    def _run_proxy(self, replica: str) -> None:
        async def serve_links() -> None:
            servers = [
                await asyncio.start_server(
                    partial(self._relay_connection, source, replica),
                    *self._deployment.get_link_address(source, replica),
                )
                for source in NODES
            ]
            await asyncio.gather(*(server.serve_forever() for server in servers))

        asyncio.run(serve_links())

    async def _relay_connection(
        self, source: str, replica: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            address = self._deployment.get_address(replica)
            replica_reader, replica_writer = await asyncio.open_connection(*address)
            await asyncio.gather(
                self._relay_stream((source, replica), reader, replica_writer),
                self._relay_stream((replica, source), replica_reader, writer),
            )

    async def _relay_stream(
        self, link: tuple[str, str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        locations = [NODES.index(node) % len(REPLICAS) for node in link]
        delay_s = DELAY_STEP_S * (1 + abs(locations[0] - locations[1]))
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(QUEUE_CHUNK_COUNT)

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while chunk := await reader.read(CHUNK_BYTES):
                    await queue.put((time.monotonic() + delay_s, chunk))
            await queue.put((0, b""))

        read_task = asyncio.create_task(read_chunks())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                delivery_time, chunk = await queue.get()
                await asyncio.sleep(delivery_time - time.monotonic())
                while self._is_blocked[link].value:
                    await asyncio.sleep(0.02)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        read_task.cancel()
