"""Runs replicas, gateways and agents in private network and mount namespaces."""

import collections
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

# Only gateways reach the replicas at this address, so filters on it affect only the site's uplink.
UPLINK_IP = "127.0.0.2"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    """A step before the checked outcome failed."""


def poll_until(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def wait_until(predicate, description, timeout_s=60):
    if not poll_until(predicate, timeout_s):
        raise SetupError(f"timeout of {timeout_s} s expired: {description}")


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def read_endpoint(port, path):
    """Returns None unless the HTTP status is 200."""
    try:
        with HTTP_OPENER.open(f"http://127.0.0.1:{port}/{path}", timeout=3) as response:
            return response.read().decode()
    except OSError:
        return None


def read_metric(name: str) -> int | None:
    match = re.search(rf"(?m)^qlease_gateway_{name} (\d+)", read_endpoint(7510, "metrics") or "")
    return int(match[1]) if match else None


def wait_for_readiness(port):
    wait_until(
        lambda: read_endpoint(port, "readyz") is not None,
        f"monitoring port {port} reports readiness",
    )


def limit_uplink(rate_kbit_s):
    """Limits the traffic from the replicas to all gateways, with a queue of 64 kB."""
    run_shell(
        "tc qdisc add dev lo root handle 1: htb && "
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate_kbit_s}kbit && "
        "tc qdisc add dev lo parent 1:1 bfifo limit 64000 && "
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {UPLINK_IP}/32 flowid 1:1"
    )


class Agent:
    def __init__(self, cluster, robot_id):
        self.cluster, self.robot_id, self.config_file = (
            cluster,
            robot_id,
            Path(robot_id, "agent.toml"),
        )

    def start_process(self, **environment):
        self.process = self.cluster.start_process(
            f"{self.robot_id}/log", "agent", "run", "--config", self.config_file, **environment
        )
        connection = socket.socket(socket.AF_UNIX)
        wait_until(
            lambda: connection.connect_ex(f"{self.robot_id}/agent.sock") == 0,
            f"{self.robot_id} listens",
        )
        connection.settimeout(10)
        self.stream = connection.makefile("rw")
        self.stream.readline()

    def send_request(self, method, **fields):
        print(json.dumps({"method": method, **fields}), file=self.stream, flush=True)
        return json.loads(self.stream.readline())

    def has_lease(self):
        return self.send_request("get_motion")["mode"] == "normal"

    def get_limit_reason(self, neighbours=(), zone="dock"):
        """Returns None at full speed."""
        reply = self.send_request(
            "check_surroundings",
            zone=zone,
            neighbours=[agent.robot_id for agent in neighbours if agent is not self],
        )
        return reply["speed_limit_m_s"] and (reply.get("reason") or reply["untrusted"][0]["reason"])


def wait_for_full_speed(agents):
    wait_until(lambda: not measure_limits(agents, 3)[0], "all robots are at full speed for 3 s")


def measure_limits(agents, duration_s):
    """Returns the longest total time that one of the mutual neighbours `agents` is limited, and a
    description.
    """
    durations, reasons = collections.Counter(), collections.Counter()
    start_time = previous_time = time.monotonic()
    while previous_time < start_time + duration_s:
        time.sleep(0.02)
        now = time.monotonic()
        for agent in agents:
            if reason := agent.get_limit_reason(agents):
                durations[agent.robot_id] += now - previous_time
                reasons[reason] += 1
        previous_time = now
    longest_s = max(durations.values(), default=0)
    return (
        longest_s,
        f"{len(durations)} of {len(agents)} robots limited, for up to {longest_s:.2f} s; samples "
        f"by reason: {dict(reasons)}",
    )


class Cluster:
    def __init__(self, binary):
        self.binary, self.processes, self.replicas, self.gateways = binary, [], {}, {}
        self.environment = dict(
            os.environ, QLEASE_CONFIG=str(Path("admin/operator.toml").resolve()), NO_COLOR="1"
        )

    def run_command(self, *arguments):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=90,
        )
        if result.returncode:
            raise SetupError(
                f"{command[1:4]} exited with {result.returncode}: {result.stderr[-600:]}"
            )
        return result.stdout

    def submit_change(self, *arguments):
        return self.run_command(*arguments, "--reason", "maintenance", "--yes", "--timeout", 40)

    def start_change(self, *arguments):
        return self.start_process(
            "changes.log", *arguments, "--reason", "maintenance", "--yes", "--timeout", 40
        )

    def measure_change(self, agents, duration_s, *arguments):
        """Does `measure_limits` while the change `arguments` is submitted."""
        process = self.start_change(*arguments)
        result = measure_limits(agents, duration_s)
        if process.wait():
            raise SetupError(
                f"{arguments} exited with {process.returncode}: "
                f"{Path('changes.log').read_text()[-600:]}"
            )
        return result

    def start_process(self, log_file, *arguments, **environment):
        with open(log_file, "a") as log:
            command = [self.binary, *map(str, arguments)]
            self.processes.append(
                subprocess.Popen(
                    command,
                    env=self.environment | environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            )
        return self.processes[-1]

    @staticmethod
    def stop_process(process):
        process.terminate()
        process.wait(30)

    @staticmethod
    def format_addresses(host):
        return f"replica_addresses = {json.dumps([f'{host.format(index)}:{7400 + index}' for index in range(7)])}\n"

    def create_replica(
        self,
        index,
        directory,
        listen_ip="0.0.0.0",
        monitoring_port=None,
        bundle_file="../trust-bundle.toml",
    ):
        self.run_command("keygen", "replica", "--out-dir", directory)
        Path(directory, "replica.toml").write_text(
            f'id = {index}\nlisten_address = "{listen_ip}:{7400 + index}"\nmonitoring_address = "127.0.0.1:{monitoring_port or 7410 + index}"\n'
            f'{self.format_addresses("replica-{}.test")}data_directory = "data"\ntrust_bundle_file = "{bundle_file}"\n'
            'identity_key_file = "identity.key"\nattestation_key_file = "attestation.key"\n'
        )

    def start_replica(self, index, directory):
        self.replicas[index] = self.start_process(
            f"{directory}/log", "replica", "--config", f"{directory}/replica.toml"
        )

    def start_cluster(self, listen_ip="0.0.0.0"):
        """Creates the site north with the zones dock and aisle, and two gateway keys."""
        Path("hosts").write_text("".join(f"127.0.0.1 replica-{index}.test\n" for index in range(7)))
        run_shell("mount --bind hosts /etc/hosts")
        for index in range(7):
            self.create_replica(index, f"replica-{index}", listen_ip)
        self.run_command("keygen", "operator", "--out-dir", "admin")
        key_files = [f"replica-{index}/replica.pub" for index in range(7)]
        self.run_command(
            "init",
            "cluster",
            "--replica",
            *key_files,
            "--admin",
            "admin=admin/operator.pub",
            "--out-dir",
            ".",
        )
        Path("admin/operator.toml").write_text(
            self.format_addresses("replica-{}.test")
            + 'trust_bundle_file = "../trust-bundle.toml"\nkey_file = "operator.key"\n'
        )
        for index in range(7):
            self.run_command(
                "init",
                "replica",
                "--config",
                f"replica-{index}/replica.toml",
                "--genesis",
                "genesis.bin",
            )
            self.start_replica(index, f"replica-{index}")
        for index in range(7):
            wait_for_readiness(7410 + index)
        self.submit_change("site", "create", "north", "--zone", "dock", "--zone", "aisle")
        for index in range(2):
            self.run_command(
                "keygen",
                "gateway",
                "--site",
                "north",
                "--name",
                f"north-{index}",
                "--out-dir",
                f"north-{index}",
            )
        self.submit_change("gateway-key", "add", "north-0/gateway.pub", "north-1/gateway.pub")

    def start_gateway(self, index, listen_ip="127.0.0.1", replica_host=UPLINK_IP, should_wait=True):
        Path(f"gateway-{index}.toml").write_text(
            f'site = "north"\nlisten_address = "{listen_ip}:{7500 + index}"\nmonitoring_address = "127.0.0.1:{7510 + index}"\n'
            f'{self.format_addresses(replica_host)}trust_bundle_file = "trust-bundle.toml"\nkey_file = "north-{index}/gateway.key"\n'
        )
        self.gateways[index] = self.start_process(
            f"gateway-{index}.log", "gateway", "--config", f"gateway-{index}.toml"
        )
        if should_wait:
            wait_for_readiness(7510 + index)

    def publish_gateways(self, *indexes, host="127.0.0.1"):
        self.submit_change(
            "site", "set-gateways", "north", *[f"{host}:{7500 + index}" for index in indexes]
        )

    def start_site(self, gateway_count=2):
        self.start_cluster()
        for index in range(gateway_count):
            self.start_gateway(index)
        self.publish_gateways(*range(gateway_count))

    def import_robots(self, count):
        Path("robots.csv").write_text(
            "id,site,zones,key_hash\n"
            + "".join(
                f"robot-{index},north,dock,{os.urandom(32).hex()}\n" for index in range(count)
            )
        )
        self.submit_change("robot", "import", "robots.csv")

    def start_agents(self, count, listen_address=None, extra_config=""):
        self.submit_change(
            "robot", "join-token", "create", "--site", "north", "--zone", "dock", "--out", "token"
        )
        agents = [Agent(self, f"amr-{index}") for index in range(count)]
        for agent in agents:
            self.run_command(
                "agent", "join", agent.robot_id, "--token-file", "token", "--dir", agent.robot_id
            )
            config = agent.config_file.read_text() + extra_config
            if listen_address:
                config = f'listen_address = "{listen_address}"\n' + re.sub(
                    r"(?m)^listen_address.*\n", "", config
                )
            agent.config_file.write_text(config)
            agent.start_process()
        time.sleep(1)
        self.submit_change("robot", "approve", "--token-file", "token")
        wait_for_full_speed(agents)
        return agents


def run_reproduction(reproduce):
    """Calls `reproduce(cluster, is_control)`, which returns whether the bug showed and a
    description, and exits.
    """
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"usage: {sys.argv[0]} PATH_TO_QLEASE [--control]")
        sys.exit(2)
    if not os.environ.get("IS_GATEWAY_ISOLATED"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
            dict(os.environ, IS_GATEWAY_ISOLATED="1"),
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    binary, work_directory, cluster = (
        str(Path(sys.argv[1]).resolve()),
        tempfile.mkdtemp(prefix="qlease-gateway-"),
        None,
    )
    try:
        run_shell("ip link set lo up mtu 1500 gso_max_segs 1")
        os.chdir(work_directory)
        cluster = Cluster(binary)
        has_bug, description = reproduce(cluster, "--control" in sys.argv)
        exit_code, last_line = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {description}"
    except Exception as error:
        traceback.print_exc()
        exit_code, last_line = 2, f"SETUP FAILED: {error}"
    finally:
        for process in cluster.processes if cluster else []:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_FILES"):
            print(f"files are in {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(last_line)
    sys.exit(exit_code)
