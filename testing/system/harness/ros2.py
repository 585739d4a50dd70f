"""`qlease-ros2`, and the DDS nodes around it."""

import math
import signal
import sys
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.pub import DataWriter
from cyclonedds.qos import Policy, Qos
from cyclonedds.sub import DataReader
from qlease_ros2.discovery import create_domain
from qlease_ros2.messages import QOS, Message, SpeedLimit, String, create_header, create_topic

from .agent import Agent
from .assertions import assert_holds, wait_until
from .process import Process
from .sandbox import Sandbox

CONSERVATIVE_SPEED_M_S = 0.3
ENVIRONMENT = {"ROS_LOCALHOST_ONLY": "1", "ROS_DOMAIN_ID": "0"}
LATCHED_QOS = Qos(Policy.Durability.TransientLocal, base=QOS)
# Exceeds the 10 s after which DDS drops a silent participant.
LEASE_EXPIRY_S = 13


def create_limit(speed_m_s: float) -> SpeedLimit:
    return SpeedLimit(create_header("map"), False, speed_m_s)


def create_raw_string(content: bytes) -> String:
    """Returns a message with the bytes `content`, as a C++ node sends a std::string."""
    message, size = String(""), (len(content) + 1).to_bytes(4, "little")
    vars(message)["serialize"] = lambda *_, **__: b"\0\1\0\0" + size + content + b"\0"
    return message


class Ros2Robot:
    """The adapter of `agent`, and a node in the test's process that talks to it."""

    def __init__(
        self, sandbox: Sandbox, agent: Agent, *options: str, wrapper: Sequence[str] = ()
    ) -> None:
        self.sandbox, self.agent = sandbox, agent
        self.domain = create_domain(0, ENVIRONMENT)
        self.participant = DomainParticipant(0)
        self.stop_event, self.threads = threading.Event(), list[threading.Thread]()
        self.limit_reader = self.create_reader("speed_limit", SpeedLimit)
        self.speed_limit: float | None = None
        program = Path(sys.executable).with_name("qlease-ros2")
        command = [*wrapper, program, f"--agent-socket={agent.socket_path}", "--max-speed=2"]
        name = sandbox.create_name("adapter")
        self.adapter = sandbox.start_process(name, *command, *options, **ENVIRONMENT)

    def close(self) -> None:
        """Deletes the domain, whose sockets belong to this test's network."""
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        self.domain.__del__()

    def create_writer(
        self, topic: str, message_type: type[Message], qos: Qos = QOS
    ) -> DataWriter[Message]:
        return DataWriter(
            self.participant, create_topic(self.participant, topic, message_type), qos
        )

    def create_reader(self, topic: str, message_type: type[Message]) -> DataReader[Message]:
        qos = Qos(Policy.History.KeepAll, base=QOS)
        return DataReader(
            self.participant, create_topic(self.participant, topic, message_type), qos
        )

    def repeat_message(
        self, topic: str, create_message: Callable[[], IdlStruct], interval_s: float = 0.1
    ) -> None:
        writer = self.create_writer(topic, type(create_message()))

        def publish_messages() -> None:
            while not self.stop_event.wait(interval_s):
                writer.write(create_message())

        self.threads.append(threading.Thread(target=publish_messages))
        self.threads[-1].start()

    def take_limits(self) -> list[float]:
        """Returns the limits since the previous call. Infinity means no limit."""
        limits = [item.speed_limit or math.inf for item in take_messages(self.limit_reader)]
        self.speed_limit = limits[-1] if limits else self.speed_limit
        return limits

    def read_limit(self) -> float | None:
        self.take_limits()
        return self.speed_limit

    def wait_for_limit(self, expected: float, timeout_s: float = 60) -> None:
        wait_until(lambda: self.read_limit() == expected, f"the limit is {expected}", timeout_s)

    def assert_limit_holds(self, maximum: float, duration_s: float) -> None:
        """Asserts that the current limit and every later one is at most `maximum`."""
        assert_holds(
            lambda: max([self.speed_limit or 0, *self.take_limits()]) <= maximum,
            f"the limit is at most {maximum}",
            duration_s,
        )

    def publish_limit(self, writer: DataWriter[SpeedLimit], limit: float, expected: float) -> None:
        def is_applied() -> bool:
            writer.write(create_limit(limit))
            return self.read_limit() == expected

        wait_until(is_applied, f"the limit is {expected}")

    def start_adapter(self) -> None:
        """Starts the stopped adapter, and waits until its agent and DDS have answered."""
        self.take_limits()
        self.speed_limit, log_size = None, len(self.adapter.read_log())
        self.adapter.start_process()

        def has_checked() -> bool:
            lines = self.adapter.read_log()[log_size:].splitlines()
            return any("limit" in line and "agent_unavailable" not in line for line in lines)

        wait_until(has_checked, "the adapter has checked")
        wait_until(self.limit_reader.get_matched_publications, "the adapter is discovered")

    def start_source(self, topic: str, *values: str) -> "SourceNode":
        return SourceNode(self.sandbox, topic, values)


class SourceNode(Process):
    """A process with one publisher. ros2_source.py describes `values`."""

    def __init__(self, sandbox: Sandbox, topic: str, values: Sequence[str]) -> None:
        program = Path(__file__).with_name("ros2_source.py")
        log_file = sandbox.directory / f"{sandbox.create_name(topic)}.log"
        super().__init__(log_file, [sys.executable, "-P", program, topic, *values])
        sandbox.add_process(self).start_process()
        self.wait_for_log("ready")

    def publish_value(self, index: int = 0) -> None:
        self.popen.send_signal([signal.SIGUSR1, signal.SIGUSR2][index])


def take_messages(reader: DataReader[Any]) -> list[Any]:
    """Omits the samples without data, which report that a writer has ended."""
    return [sample for sample in reader.take(10_000) if isinstance(sample, IdlStruct)]
