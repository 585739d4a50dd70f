"""Runs `qlease dev`, agents and connectors in private network, mount and process namespaces."""

import ctypes
import json
import math
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import tomllib

CONSERVATIVE_SPEED_M_S = 0.3


class SetupError(Exception):
    """A step failed that the bug does not concern."""


def poll_until(get_value, timeout_s, interval_s=0.02):
    """Return the first true result of `get_value`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval_s)
    return value


def wait_until(get_value, description, timeout_s=60, interval_s=0.05):
    if value := poll_until(get_value, timeout_s, interval_s):
        return value
    raise SetupError(f"timeout of {timeout_s} s while waiting for {description}")


class Agent:
    def __init__(self, cluster, robot_id):
        self.cluster, self.robot_id = cluster, robot_id
        self.directory = cluster.directory / robot_id
        self.config_file = self.directory / "agent.toml"
        self.socket_path = self.directory / "agent.sock"

    def start_process(self):
        self.process = self.cluster.start_process(
            self.robot_id, self.cluster.agent_binary, "run", "--config", self.config_file
        )

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def send_request(self, method, **fields):
        """Return the response with the key `greeting` added, or {} if the agent is unreachable."""
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.settimeout(5)
                connection.connect(str(self.socket_path))
                connection.sendall(json.dumps({"method": method, **fields}).encode() + b"\n")
                with connection.makefile() as stream:
                    return {
                        "greeting": json.loads(stream.readline()),
                        **json.loads(stream.readline()),
                    }
        except (OSError, ValueError):
            return {}

    def check_surroundings(self, neighbours=(), approaching=()):
        return self.send_request(
            "check_surroundings", zone="zone-0", neighbours=neighbours, approaching=approaching
        )

    def has_full_speed(self, neighbours=(), approaching=()):
        response = self.check_surroundings(neighbours, approaching)
        return response.get("type") == "surroundings" and response.get("speed_limit_m_s") is None

    def wait_for_lease(self):
        wait_until(self.has_full_speed, f"the lease of {self.robot_id}")


class Cluster:
    """Seven replicas, and the sites north and south with their gateways."""

    def __init__(self, binary, directory, is_control):
        self.binary, self.directory, self.is_control = binary, directory, is_control
        self.agent_binary = binary.with_name("qlease-agent")
        self.project_directory = Path.cwd()
        config_file = directory / "cluster/operator.toml"
        os.environ["QLEASE_CONFIG"] = str(config_file)
        self.start_process(
            "cluster",
            binary,
            "dev",
            "--data-dir",
            config_file.parent,
            "--robots=3",
            "--neighbours=0",
        )
        wait_until(config_file.exists, "the cluster", 120)
        self.gateways = tomllib.loads(config_file.read_text())["gateways"]

    def start_process(self, name, *command):
        with (self.directory / f"{name}.log").open("ab") as log:
            return subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_qlease(self, *arguments):
        return run_command(self.binary, *arguments)

    def enrol_agent(self, robot_id, *init_options):
        agent = Agent(self, robot_id)
        record = self.run_qlease(
            "agent",
            "init",
            robot_id,
            "--dir",
            agent.directory,
            "--site=north",
            "--output=json",
            *init_options,
        )
        self.run_qlease(
            "robot",
            "enrol",
            robot_id,
            "--site=north",
            "--zone=zone-0",
            "--key-hash",
            json.loads(record)["key_hash"],
            "--yes",
        )
        return agent

    def start_agent(self, robot_id, *init_options):
        agent = self.enrol_agent(robot_id, *init_options)
        agent.start_process()
        agent.wait_for_lease()
        return agent

    def import_robots(self, site, labels_by_id):
        """Enrol robots that have no agent."""
        rows = [
            f"{robot_id},{site},zone-0,{os.urandom(32).hex()},{labels}"
            for robot_id, labels in labels_by_id.items()
        ]
        path = self.directory / "robots.csv"
        path.write_text("\n".join(["id,site,zones,key_hash,labels", *rows, ""]))
        self.run_qlease("robot", "import", path, "--yes")


class Surroundings(ctypes.Structure):
    _fields_ = [
        ("speed_limit_m_s", ctypes.c_double),
        ("valid_until_us", ctypes.c_uint64),
        ("untrusted_count", ctypes.c_size_t),
        ("reason", ctypes.c_char_p),
    ]


class LibraryClient:
    """A client of the C library."""

    def __init__(self, agent):
        self.library = ctypes.CDLL(str(agent.cluster.binary.with_name("libqlease_c.so")))
        self.handle = ctypes.c_void_p()
        if status := self.library.qlease_connect_client(
            bytes(agent.socket_path), ctypes.byref(self.handle)
        ):
            raise SetupError(f"qlease_connect_client returned {status}")

    def get_speed_limit(self, neighbour_id):
        result, neighbours = Surroundings(), (ctypes.c_char_p * 1)(neighbour_id.encode())
        self.library.qlease_check_surroundings(
            self.handle,
            b"zone-0",
            neighbours,
            ctypes.c_size_t(1),
            None,
            ctypes.c_size_t(0),
            None,
            ctypes.byref(result),
        )
        return result.speed_limit_m_s

    def begin_contact(self, robot_id):
        return self.library.qlease_begin_contact(self.handle, robot_id.encode(), None)

    def free_client(self):
        self.library.qlease_free_client(self.handle)


def run_command(*command):
    command = list(map(str, command))
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90
    )
    if result.returncode != 0:
        raise SetupError(f"{' '.join(command)}: {result.stderr.strip()}")
    return result.stdout


def drop_packets(match):
    """Drop the packets of this network namespace that satisfy the nftables expression `match`."""
    run_command(
        "nft",
        "add table inet faults; add chain inet faults input { type filter hook input priority 0; }",
    )
    run_command("nft", f"add rule inet faults input {match} counter drop")


def replace_file(path, text):
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def run_reproduction(reproduce_bug):
    """Call `reproduce_bug(cluster)`, which returns whether the bug showed and a description."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"usage: {sys.argv[0]} PATH_TO_QLEASE [--control]")
        sys.exit(2)
    if "REPRODUCTION_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory() as directory:
            environment = os.environ | {
                "REPRODUCTION_DIRECTORY": directory,
                "PYTHONDONTWRITEBYTECODE": "1",
                "PYTHONPATH": f"{Path.cwd()}/integrations/ros2:{Path.cwd()}/integrations/vda5050",
                "PATH": f"{os.environ['PATH']}:/usr/sbin",
            }
            # The kernel ends every process of the namespace when its first process exits.
            command = [
                "unshare",
                "--net",
                "--pid",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                *sys.argv,
            ]
            exit_code = subprocess.run(command, env=environment).returncode
            sys.exit(exit_code if Path(directory, "finished").exists() else 2)
    directory = Path(os.environ["REPRODUCTION_DIRECTORY"])
    try:
        run_command("ip", "link", "set", "lo", "up")
        is_present, description = reproduce_bug(
            Cluster(Path(sys.argv[1]).resolve(), directory, "--control" in sys.argv)
        )
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}", flush=True)
        os._exit(2)
    print(f"{'BUG' if is_present else 'OK'}: {description}", flush=True)
    (directory / "finished").touch()
    os._exit(int(bool(is_present)))


class Ros2Robot:
    """Runs `qlease-ros2` for `agent`, publishes its inputs and records its speed limits."""

    def __init__(self, agent, *options, wrapper=()):
        from cyclonedds.sub import DataReader
        from qlease_ros2.messages import QOS, SpeedLimit, create_topic

        os.environ |= {"ROS_LOCALHOST_ONLY": "1", "ROS_DOMAIN_ID": "0"}
        self.domain, self.participant = create_participant()
        self.reader = DataReader(
            self.participant, create_topic(self.participant, "speed_limit", SpeedLimit), QOS
        )
        self.speed_limit = None
        program = [sys.executable, "-c", "from qlease_ros2.main import main; main()"]
        self.process = agent.cluster.start_process(
            "adapter",
            *wrapper,
            *program,
            "--agent-socket",
            agent.socket_path,
            "--max-speed=2",
            *options,
        )

    def read_speed_limit(self):
        """Return the last published limit in m/s, where infinity means no limit."""
        for sample in self.reader.take():
            if hasattr(sample, "speed_limit"):
                self.speed_limit = sample.speed_limit or math.inf
        return self.speed_limit

    def wait_for_full_speed(self):
        wait_until(lambda: self.read_speed_limit() == math.inf, "the adapter to lift its limit")

    def repeat_string(self, topic, content):
        """Publish `self.repeated_content`, which starts as `content`, at 10 Hz."""
        writer, self.repeated_content = create_string_writer(self.participant, topic), content

        def publish_messages():
            while True:
                write_string(writer, self.repeated_content)
                time.sleep(0.1)

        threading.Thread(target=publish_messages, daemon=True).start()


def create_participant():
    from cyclonedds.domain import DomainParticipant
    from qlease_ros2.discovery import create_domain

    return create_domain(0, {"ROS_LOCALHOST_ONLY": "1"}), DomainParticipant(0)


def create_string_writer(participant, topic):
    """Create a reliable, transient-local writer of std_msgs/String."""
    from cyclonedds.pub import DataWriter
    from cyclonedds.qos import Policy, Qos
    from qlease_ros2.messages import QOS, String, create_topic

    return DataWriter(
        participant,
        create_topic(participant, topic, String),
        Qos(Policy.Durability.TransientLocal, base=QOS),
    )


def write_string(writer, content):
    """Publish the bytes `content` unchanged, as a C++ node does with a std::string."""
    from qlease_ros2.messages import String

    message = String("")
    message.serialize = lambda *_, **__: (
        b"\0\1\0\0" + (len(content) + 1).to_bytes(4, "little") + content + b"\0"
    )
    writer.write(message)


class Vda5050Site:
    """Runs a broker and `qlease-vda5050` for the site north, and records each first startPause."""

    def __init__(self, cluster):
        from paho.mqtt.client import Client
        from paho.mqtt.enums import CallbackAPIVersion

        self.pause_times = {}
        cluster.start_process("broker", "mosquitto", "-p", "1883")
        wait_until(lambda: "running" in cluster.read_log("broker"), "the broker")
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = self.record_message
        self.client.connect("127.0.0.1")
        self.client.subscribe("uagv/v2/acme/+/instantActions")
        self.client.loop_start()
        program = [sys.executable, "-c", "from qlease_vda5050.main import main; main()"]
        cluster.start_process(
            "bridge",
            *program,
            "--site=north",
            "--vda-version=2.1.0",
            "--broker-host=127.0.0.1",
            "--qlease",
            cluster.binary,
        )
        cluster.import_robots("north", {"probe": format_vehicle_labels("probe")})
        cluster.run_qlease("robot", "retire", "probe", "--reason=test", "--yes")
        wait_until(lambda: "probe" in self.pause_times, "the bridge's first startPause")

    def record_message(self, _client, _userdata, message):
        if b"startPause" in message.payload:
            self.pause_times.setdefault(message.topic.split("/")[3], time.monotonic())


def format_vehicle_labels(serial_number):
    return f"vda5050.manufacturer=acme;vda5050.serial_number={serial_number}"
