"""A real cluster in three private network namespaces: replica host, router and site host.

The calling script runs on the site host, with the gateway, the console and the commands under test.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

REPLICA_IP, SITE_IP = "10.0.1.2", "10.0.2.2"
REPLICA_ROUTE, SITE_ROUTE = "10.0.2.0/24 via 10.0.1.1", "10.0.1.0/24 via 10.0.2.1"
GATEWAY_PORT, GATEWAY_MONITORING_PORT, CONSOLE_PORT = 7500, 7501, 7480
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def wait_until(predicate, timeout_s, interval_s=0.2):
    """Returns the seconds until `predicate` was true, or None after `timeout_s`."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_s:
        if predicate():
            return time.monotonic() - start_time
        time.sleep(interval_s)
    return None


def require_condition(predicate, timeout_s, description):
    if wait_until(predicate, timeout_s) is None:
        raise SetupError(f"timeout of {timeout_s} s while waiting for {description}")


def send_http_request(url, body=None, headers=None, timeout_s=5):
    """Returns the status and the body, or 0 and the error."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        url, data, {"Content-Type": "application/json", **(headers or {})}
    )
    try:
        with OPENER.open(request, timeout=timeout_s) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def format_addresses(ip):
    return json.dumps([f"{ip}:{7400 + index}" for index in range(7)])


def format_robot_id(index):
    return f"amr-{index:05}"


class Cluster:
    def __init__(self, binary, is_control):
        self.binary, self.is_control = binary, is_control
        self.processes, self.replicas = [], {}
        self.prefixes = {"site": []}
        self.robot_count = 0

    def spawn_process(self, host, command, log_name=None, **options):
        if log_name:
            log_file = open(log_name, "ab")  # noqa: SIM115 The child process outlives this call.
            options = {"stdout": log_file, "stderr": log_file, **options}
        process = subprocess.Popen(
            [*self.prefixes[host], *map(str, command)], stdin=subprocess.DEVNULL, **options
        )
        self.processes.append(process)
        return process

    def run_command(self, host, command, check=True, timeout_s=120):
        command = command.split() if isinstance(command, str) else list(map(str, command))
        result = subprocess.run(
            [*self.prefixes[host], *command],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if check and result.returncode:
            raise SetupError(
                f"{command[:8]} exited with {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def run_qlease(self, arguments):
        return self.run_command("site", [self.binary, *arguments.split()])

    def build_operator_command(self, arguments, host):
        return [self.binary, *arguments.split(), "--config", f"operator-{host}/operator.toml"]

    def run_operator(self, arguments, host="replica", **options):
        """Runs an operator command. On the replica host it does not cross the router."""
        return self.run_command(host, self.build_operator_command(arguments, host), **options)

    def create_network(self):
        own_namespace = os.readlink("/proc/self/ns/net")
        process_ids = {}
        for host in ("replica", "router"):
            process_id = process_ids[host] = self.spawn_process(
                "site", ["unshare", "--net", "sleep", "1000"]
            ).pid
            require_condition(
                lambda: os.readlink(f"/proc/{process_id}/ns/net") != own_namespace,
                20,
                "a network namespace",
            )
            self.prefixes[host] = ["nsenter", f"--net=/proc/{process_id}/ns/net"]
        for host, subnet, process_id, route in (
            ("replica", 1, process_ids["replica"], REPLICA_ROUTE),
            ("site", 2, os.getpid(), SITE_ROUTE),
        ):
            # gso_max_segs keeps packets at the MTU, so that the router's queue behaves like a
            # physical one.
            self.run_command(
                "router",
                f"ip link add name to-{host} type veth peer name uplink netns {process_id}",
            )
            self.run_command("router", f"ip address add 10.0.{subnet}.1/24 dev to-{host}")
            self.run_command("router", f"ip link set to-{host} up")
            self.run_command(host, "ip link set lo up")
            self.run_command(host, f"ip address add 10.0.{subnet}.2/24 dev uplink")
            self.run_command(host, "ip link set uplink gso_max_segs 1 up")
            self.run_command(host, f"ip route add {route}")
        self.run_command("router", "sysctl -w net.ipv4.ip_forward=1")

    def limit_link(self, rate_kbit_s, queue_size=65536):
        """Limits both directions at the router, with the queue size of docs/deployment.md."""
        for device in ("to-site", "to-replica"):
            self.run_command(
                "router",
                f"tc qdisc replace dev {device} root tbf rate {rate_kbit_s}kbit burst 8192 limit "
                f"{queue_size}",
            )

    def remove_route(self, host):
        self.run_command(host, f"ip route del {REPLICA_ROUTE if host == 'replica' else SITE_ROUTE}")

    def restore_route(self, host):
        self.run_command(host, f"ip route add {REPLICA_ROUTE if host == 'replica' else SITE_ROUTE}")

    def read_received_size(self):
        """Returns the bytes that the site host has received from the router."""
        return int(re.search(r"uplink:\s*(\d+)", Path("/proc/self/net/dev").read_text())[1])

    def start_replica(self, index, **options):
        command = [self.binary, "replica", "--config", f"replica-{index}/replica.toml"]
        self.replicas[index] = self.spawn_process(
            "replica", command, f"replica-{index}.log", **options
        )
        return self.replicas[index]

    def start_cluster(self, sites=("north",)):
        self.create_network()
        for index in range(7):
            self.run_qlease(f"keygen replica --out-dir replica-{index}")
        self.run_qlease("keygen operator --out-dir operator-replica")
        public_keys = " ".join(f"replica-{index}/replica.pub" for index in range(7))
        self.run_qlease(
            f"init cluster --replica {public_keys} --admin admin=operator-replica/operator.pub "
            "--out-dir ."
        )
        for index in range(7):
            Path(f"replica-{index}/replica.toml").write_text(
                f'id = {index}\nlisten_address = "0.0.0.0:{7400 + index}"\nmonitoring_address = "{REPLICA_IP}:{7410 + index}"\n'
                f'replica_addresses = {format_addresses("127.0.0.1")}\ndata_directory = "data"\n'
                'trust_bundle_file = "../trust-bundle.toml"\nidentity_key_file = "identity.key"\nattestation_key_file = "attestation.key"\n'
            )
            self.run_qlease(
                f"init replica --config replica-{index}/replica.toml --genesis genesis.bin"
            )
            self.start_replica(index)
        shutil.copytree("operator-replica", "operator-site")
        for host, ip in (("replica", "127.0.0.1"), ("site", REPLICA_IP)):
            Path(f"operator-{host}/operator.toml").write_text(
                f'replica_addresses = {format_addresses(ip)}\ntrust_bundle_file = "../trust-bundle.toml"\nkey_file = "operator.key"\n'
            )
        require_condition(
            lambda: "7 of 7" in self.run_operator("status", check=False).stdout,
            90,
            "seven ready replicas",
        )
        for site in sites:
            self.run_operator(f"site create {site} --zone dock,aisle --timeout 60")

    def import_robots(self, count, site="north"):
        indices = range(self.robot_count, self.robot_count + count)
        self.robot_count += count
        rows = [
            f"{format_robot_id(index)},{site},dock,{os.urandom(32).hex()}\n" for index in indices
        ]
        Path("robots.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
        self.run_operator("robot import robots.csv --yes --timeout 60")

    def rotate_keys(self, count: int) -> None:
        """A rotation is refused until the replicas have registered their next keys."""
        command = "cluster rotate-keys --yes --timeout 60"
        for _ in range(count):
            require_condition(
                lambda: self.run_operator(command, check=False).returncode == 0, 90, "a rotation"
            )

    def register_gateway(self):
        self.run_qlease("keygen gateway --site north --name north-1 --out-dir north-1")
        self.run_operator("gateway-key add north-1/gateway.pub --yes --timeout 60")
        Path("gateway.toml").write_text(
            f'site = "north"\nlisten_address = "0.0.0.0:{GATEWAY_PORT}"\nmonitoring_address = "127.0.0.1:{GATEWAY_MONITORING_PORT}"\n'
            f'replica_addresses = {format_addresses(REPLICA_IP)}\ntrust_bundle_file = "trust-bundle.toml"\nkey_file = "north-1/gateway.key"\n'
        )
        with open("operator-site/operator.toml", "a") as config:
            config.write(f'[gateways]\nnorth = ["127.0.0.1:{GATEWAY_PORT}"]\n')

    def start_gateway(self, **options):
        return self.spawn_process(
            "site", [self.binary, "gateway", "--config", "gateway.toml"], "gateway.log", **options
        )

    def is_gateway_ready(self):
        return send_http_request(f"http://127.0.0.1:{GATEWAY_MONITORING_PORT}/readyz")[0] == 200

    def read_gateway_metrics(self):
        return send_http_request(f"http://127.0.0.1:{GATEWAY_MONITORING_PORT}/metrics")[1]

    def has_valid_lease(self, index=0):
        """Fetches a lease from the gateway and verifies it, without traffic across the router."""
        config = Path("operator-site/operator.toml").read_text().replace(REPLICA_IP, "127.0.0.1")
        Path("operator-site/local.toml").write_text(config)
        commands = (
            f"lease fetch {format_robot_id(index)} --site north --out robot.lease --timeout 1",
            "lease verify robot.lease",
        )
        Path("robot.lease").unlink(missing_ok=True)
        return all(
            self.run_command(
                "site",
                [self.binary, *command.split(), "--config", "operator-site/local.toml"],
                check=False,
            ).returncode
            == 0
            for command in commands
        )

    def start_console(self):
        process = self.spawn_process(
            "site",
            self.build_operator_command("console --token-file console.token", "site"),
            "console.log",
        )
        require_condition(
            lambda: Path("console.token").exists() and self.call_console("/overview")[0] == 200,
            60,
            "the console",
        )
        return process

    def call_console(self, path, body=None, timeout_s=25):
        headers = {"Authorization": f"Bearer {Path('console.token').read_text().strip()}"}
        status, text = send_http_request(
            f"http://127.0.0.1:{CONSOLE_PORT}/api/v1{path}", body, headers, timeout_s
        )
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {"message": text}

    def revoke_in_console(self, index):
        """Returns the status and the body of the last response."""
        status, body = self.call_console(
            "/operations",
            {"selector": {"ids": [format_robot_id(index)]}, "change": {"action": "revoke"}},
        )
        if status not in (200, 201):
            return status, body
        return self.call_console(f"/operations/{body['id']}/submit", {"reason": "lidar fault"})

    def stop_processes(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()


def run_reproduction(check_bug):
    """Runs `check_bug(cluster)`, which returns whether the bug showed and a description."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"usage: {sys.argv[0]} PATH_TO_QLEASE [--control]")
        sys.exit(2)
    if not os.environ.get("IS_ISOLATED"):
        environment = {**os.environ, "IS_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1"}
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], environment
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    cluster = Cluster(os.path.realpath(sys.argv[1]), "--control" in sys.argv)
    work_directory = tempfile.mkdtemp(prefix="qlease-transport-")
    os.chdir(work_directory)
    try:
        has_bug, description = check_bug(cluster)
        exit_code, last_line = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {description}"
    except Exception as error:
        traceback.print_exc()
        exit_code, last_line = 2, f"SETUP FAILED: {error}"
    finally:
        cluster.stop_processes()
        if os.environ.get("KEEP_FILES"):
            print(f"files are in {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(" ".join(last_line.split()))
    sys.exit(exit_code)
