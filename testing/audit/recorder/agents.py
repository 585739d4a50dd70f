"""Real robot agents, and recording clients of their sockets."""

import contextlib
import json
import random
import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from audit.history import HistoryWriter, Json, read_clock_us
from audit.recorder.deployment import HOME_SITE, Deployment, format_address, run_qlease
from audit.recorder.operators import ROBOT_PREFIX
from audit.recorder.processes import Processes

AGENT_IDS = [f"{ROBOT_PREFIX}agent-{index}" for index in range(10)]
# Longer than a freeze, so that requests sent to a frozen agent get their answers recorded.
SOCKET_TIMEOUT_S = 8


class Agent:
    def __init__(
        self, robot: str, deployment: Deployment, processes: Processes, writer: HistoryWriter
    ) -> None:
        self.robot = robot
        self.normal_until_us = 0
        self._deployment = deployment
        self._processes = processes
        self._writer = writer
        self._directory = deployment.directory / robot
        self._peers = [peer for peer in AGENT_IDS if peer != robot]
        self._process_lock = threading.Lock()
        self._connection_count = 0

    def create_directory(self, directory: Path) -> str:
        """Run `qlease agent init` in `directory` and return the new key's hash."""
        index = AGENT_IDS.index(self.robot)
        # An agent with one gateway cannot fail over, so it sees whatever that gateway serves.
        gateways = [
            format_address(self._deployment.get_address(f"{HOME_SITE}-gateway-{gateway_index}"))
            for gateway_index in [(0, 1), (1, 0), (0,), (1,)][index % 4]
        ]
        options = [f"--gateway={gateway}" for gateway in gateways]
        options += [f"--trust-bundle={self._deployment.directory}/trust-bundle.toml"]
        if not self._deployment.server_hosts:
            options += [f"--listen={self._deployment.client_host}:0"]
        options += ["--site", HOME_SITE, "--output", "json"]
        output = run_qlease("agent", "init", self.robot, "--dir", directory, *options)
        return str(json.loads(output)["key_hash"])

    def start_with_key(self, directory: Path, key_hash: str) -> None:
        """Start or restart the agent with the key that `create_directory` made in `directory`."""
        with self._process_lock:
            self._processes.kill_process(self.robot)
            (directory / "state/robot.key").replace(self._directory / "state/robot.key")
            request = {"robot": self.robot, "key_hash": key_hash}
            self._writer.record_event("key_installation", read_clock_us(), request, {})
            command = ["qlease", "agent", "run", f"--config={self._directory}/agent.toml"]
            self._processes.start_process(self.robot, command)

    def inject_fault(self, kind: str, duration_s: float) -> None:
        begin_fault, end_fault = {
            "freeze_agent": (self._processes.pause_process, self._processes.resume_process),
            "kill_agent": (self._processes.kill_process, self._processes.start_process),
        }[kind]
        with self._process_lock:
            begin_fault(self.robot)
            start_us = read_clock_us()
            time.sleep(duration_s)
            self._writer.record_event("fault", start_us, {"kind": kind, "nodes": [self.robot]}, {})
            end_fault(self.robot)

    @contextlib.contextmanager
    def open_connection(self) -> Iterator["Connection"]:
        with socket.socket(socket.AF_UNIX) as client:
            client.settimeout(SOCKET_TIMEOUT_S)
            client.connect(str(self._directory / "agent.sock"))
            with client.makefile("rb") as lines:
                connection = Connection(client, lines)
                connection.read_response()  # The greeting.
                yield connection

    def poll_verdicts(self, stop_event: threading.Event) -> None:
        """Act as the robot's 10 Hz control loop until the connection ends."""
        checks = [(peer, zone) for peer in self._peers for zone in (0, 1)]
        requests = [{"method": "check_peer", "robot_id": id, "zone": zone} for id, zone in checks]
        self._connection_count += 1
        with contextlib.suppress(OSError), self.open_connection() as connection:
            connection.call_methods(
                *({"method": "begin_contact", "robot_id": peer} for peer in self._peers)
            )
            while not stop_event.wait(0.1):
                start_us = read_clock_us()
                motion, *verdicts = connection.call_methods({"method": "get_motion"}, *requests)
                trusted = [
                    [*check, verdict["valid_until_us"]]
                    for check, verdict in zip(checks, verdicts, strict=True)
                    if verdict["trusted"]
                ]
                response = {"motion": motion, "trusted": trusted}
                request = {"robot": self.robot, "connection": self._connection_count}
                self._writer.record_event("poll", start_us, request, response)
                if motion["mode"] == "normal" and motion["valid_until_us"] != self.normal_until_us:
                    self.normal_until_us = motion["valid_until_us"]
                    self._record_lease(connection)

    def _record_lease(self, connection: "Connection") -> None:
        start_us = read_clock_us()
        methods = ("get_motion", "get_lease", "get_motion")
        before, response, after = connection.call_methods(*({"method": name} for name in methods))
        if before == after:  # No renewal came between, so the deadline belongs to this lease.
            response["motion"] = before
        request = {"robot": self.robot, "site": HOME_SITE, "connection": self._connection_count}
        self._writer.record_event("lease", start_us, request, response)

    def poll_surroundings(self, stop_event: threading.Event, generator: random.Random) -> None:
        """Ask for the speed limit beside random neighbours until the connection ends."""
        with contextlib.suppress(OSError), self.open_connection() as connection:
            while not stop_event.wait(0.05):
                zone = generator.randrange(2)
                neighbours = generator.sample([*self._peers, None], generator.choice([1, 1, 2, 3]))
                start_us = read_clock_us()
                [response] = connection.call_methods(
                    {
                        "method": "check_surroundings",
                        "zone": f"zone-{zone}",
                        "neighbours": neighbours,
                    }
                )
                request = {"robot": self.robot, "zone": zone, "neighbours": neighbours}
                self._writer.record_event("surroundings", start_us, request, response)

    def follow_updates(self, stop_event: threading.Event) -> None:
        """Record the subscription from which the C and Python libraries answer."""
        with contextlib.suppress(OSError), self.open_connection() as connection:
            start_us = read_clock_us()
            [update] = connection.call_methods({"method": "subscribe"})
            while not stop_event.is_set():
                trusted = [
                    [peer, zone, state["valid_until_us"]]
                    for peer, state in update["peers"].items()
                    for zone in state["zones"]
                    if state["valid_until_us"]
                ]
                response = {"motion": update["motion"], "trusted": trusted}
                self._writer.record_event("update", start_us, {"robot": self.robot}, response)
                update = connection.read_response()

    def send_message(self, receiver: "Agent", generator: random.Random) -> None:
        """Give `receiver` an altered message, then the authentic one twice."""
        payload = generator.randbytes(16).hex()
        with (
            contextlib.suppress(OSError),
            self.open_connection() as sender_connection,
            receiver.open_connection() as receiver_connection,
        ):
            [signed] = sender_connection.call_methods(
                {"method": "authenticate_message", "robot_id": receiver.robot, "payload": payload}
            )
            if signed["type"] == "error":
                return
            request = {"method": "verify_message", "robot_id": self.robot, "zone": 1}
            request |= {"payload": payload, "authenticator": signed["authenticator"]}
            start_us = read_clock_us()
            altered, first, replayed = receiver_connection.call_methods(
                {**request, "payload": payload + "00"}, request, request
            )
            trusted = [[self.robot, 1, first["valid_until_us"]]] if first.get("trusted") else []
            response = {"altered": altered, "replayed": replayed, "trusted": trusted}
            self._writer.record_event("message", start_us, {"robot": receiver.robot}, response)


class Connection:
    """The JSON lines protocol of docs/agent.md."""

    def __init__(self, client: socket.socket, lines: Iterator[bytes]) -> None:
        self._client = client
        self._lines = lines

    def read_response(self) -> Json:
        line = next(self._lines, b"")
        if not line.endswith(b"\n"):
            raise ConnectionResetError("the agent closed its socket")
        return dict(json.loads(line))

    def call_methods(self, *requests: Json) -> list[Json]:
        self._client.sendall("".join(json.dumps(request) + "\n" for request in requests).encode())
        return [self.read_response() for _ in requests]
