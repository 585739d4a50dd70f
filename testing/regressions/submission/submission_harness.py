"""Starts real clusters, consoles and a TCP proxy in private network and mount namespaces."""

import contextlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

QLEASE = os.path.realpath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
CONFIG = "admin/direct.toml"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
processes, mount_points = [], []


def run_qlease(arguments, config=CONFIG, check=True, program=QLEASE):
    result = subprocess.run(
        [program, *arguments.split()],
        env={**os.environ, "QLEASE_CONFIG": config},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=100,
    )
    if not check:
        print(
            f"qlease {arguments}: exit "
            f"{result.returncode}\n{result.stdout[:500]}{result.stderr[-700:]}"
        )
    assert not check or result.returncode == 0, (
        f"{arguments}: exit {result.returncode}: {result.stderr}"
    )
    return result


def start_qlease(arguments, config=CONFIG, stderr=subprocess.DEVNULL, program=QLEASE):
    processes.append(
        subprocess.Popen(
            [program, *arguments.split()],
            env={**os.environ, "QLEASE_CONFIG": config},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=stderr,
            text=True,
        )
    )
    return processes[-1]


def wait_until(predicate, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, AssertionError):
            if predicate():
                return True
        time.sleep(0.3)
    return False


def wait_for_line(process, text):
    return any(text in line for line in process.stderr)


def format_addresses(first_port):
    return json.dumps([f"127.0.0.1:{first_port + index}" for index in range(7)])


def write_config(path, first_port=7400, key_file="operator.key", cluster="cluster"):
    Path(path).write_text(
        f'replica_addresses = {format_addresses(first_port)}\nkey_file = "{key_file}"\n'
        f'trust_bundle_file = "../{cluster}/trust-bundle.toml"\n[gateways]\nnorth = ["127.0.0.1:7500"]\n'
    )


def create_key(name):
    """Writes a key with three configurations: direct, through Proxy, and offline (closed ports)."""
    run_qlease(f"keygen operator --out-dir {name}")
    for route, first_port in ("direct", 7400), ("proxy", 7600), ("offline", 7700):
        write_config(f"{name}/{route}.toml", first_port)


def add_operator(name, role="administrator"):
    create_key(name)
    run_qlease(f"operator add {name} --public-key {name}/operator.pub --role {role} --yes")


def start_cluster(name="cluster", first_port=7400, config=CONFIG):
    directories = [f"{name}/replica-{index}" for index in range(7)]
    for directory in directories:
        run_qlease(f"keygen replica --out-dir {directory}")
    public_keys = " ".join(f"{directory}/replica.pub" for directory in directories)
    run_qlease(
        f"init cluster --replica {public_keys} --admin admin=admin/operator.pub --out-dir {name}"
    )
    for index, directory in enumerate(directories):
        Path(directory, "replica.toml").write_text(
            f'id = {index}\nlisten_address = "127.0.0.1:{first_port + index}"\n'
            f'monitoring_address = "127.0.0.1:{first_port + 10 + index}"\nreplica_addresses = {format_addresses(first_port)}\n'
            'data_directory = "data"\ntrust_bundle_file = "../trust-bundle.toml"\n'
            'identity_key_file = "identity.key"\nattestation_key_file = "attestation.key"\n'
        )
        run_qlease(f"init replica --config {directory}/replica.toml --genesis {name}/genesis.bin")
    replicas = [
        start_qlease(f"replica --config {directory}/replica.toml") for directory in directories
    ]
    assert wait_until(lambda: "7 of 7" in run_qlease("status", config).stdout, 60), (
        "cluster is not ready"
    )
    run_qlease("site create north --zone dock --zone lift", config)
    return replicas


def start_gateway():
    run_qlease("keygen gateway --site north --name north-1 --out-dir gateway")
    run_qlease("gateway-key add gateway/gateway.pub --yes")
    Path("gateway.toml").write_text(
        f'site = "north"\nlisten_address = "127.0.0.1:7500"\nmonitoring_address = "127.0.0.1:7501"\n'
        f'replica_addresses = {format_addresses(7400)}\ntrust_bundle_file = "cluster/trust-bundle.toml"\nkey_file = "gateway/gateway.key"\n'
    )
    start_qlease("gateway --config gateway.toml")
    assert wait_until(lambda: OPENER.open("http://127.0.0.1:7501/readyz")), "gateway is not ready"


def enrol_robot(robot_id, check=True):
    Path("robots.csv").write_text(
        f"id,site,zones,key_hash\n{robot_id},north,dock,{secrets.token_hex(32)}\n"
    )
    return run_qlease("robot import robots.csv --yes", check=check)


def get_status(robot_id="amr-1"):
    robots = json.loads(run_qlease("robot list --output json").stdout)
    return next((robot["status"] for robot in robots if robot["id"] == robot_id), "unenrolled")


def list_tokens():
    return json.loads(run_qlease("robot join-token list --output json").stdout)


def list_pending(config=CONFIG):
    return [
        decision["digest"]
        for decision in json.loads(run_qlease("decision pending --output json", config).stdout)
    ]


def save_revocation(config="admin/offline.toml", robot_id="amr-1"):
    """Revokes robot_id while no replica is reachable, and returns the saved decision's digest."""
    result = run_qlease(
        f"robot revoke {robot_id} --reason incident --yes --timeout 1", config, check=False
    )
    assert result.returncode in (4, 5), "expected exit code 4 or 5"
    return list_pending(config)[-1]


def start_console(config=CONFIG):
    start_qlease("console --token-file console-token", config)
    assert wait_until(lambda: OPENER.open("http://127.0.0.1:7480/openapi.yaml")), (
        "console is not ready"
    )


def call_api(path, body=None):
    headers = {
        "Authorization": "Bearer " + Path("console-token").read_text().strip(),
        "Content-Type": "application/json",
    }
    request = urllib.request.Request(
        "http://127.0.0.1:7480/api/v1" + path, body and json.dumps(body).encode(), headers
    )
    try:
        response = OPENER.open(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, json.load(response)


def create_preview(action="revoke"):
    status, operation = call_api(
        "/operations", {"selector": {"ids": ["amr-1"]}, "change": {"action": action}}
    )
    assert status == 200, operation
    return operation["id"]


def submit_preview(operation_id):
    return call_api(f"/operations/{operation_id}/submit", {"reason": "incident"})


def mount_directory(directory, *options):
    os.makedirs(directory, exist_ok=True)
    subprocess.run(["mount", *options, directory], check=True)
    mount_points.append(directory)


def mount_small_disk(directory, is_full):
    mount_directory(directory, "-t", "tmpfs", "-o", "size=256k", "tmpfs")
    if is_full:
        Path(directory, "filler").write_bytes(bytes(256 * 1024))


class Proxy:
    """Forwards ports 7600-7606 to the replicas.

    With cuts_after_receipt, a link fails after delivering a receipt.
    """

    def __init__(self, cuts_after_receipt=False):
        self.is_connected, self.sockets, self.cuts_after_receipt, self.failed_indexes = (
            True,
            [],
            cuts_after_receipt,
            set(),
        )
        for index in range(7):
            listener = socket.create_server(("127.0.0.1", 7600 + index))
            threading.Thread(
                target=self.accept_connections, args=(listener, index), daemon=True
            ).start()

    def accept_connections(self, listener, index):
        while True:
            client = listener.accept()[0]
            if not self.is_connected:
                client.close()
                continue
            try:
                server = socket.create_connection(("127.0.0.1", 7400 + index))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for arguments in (client, server, index, False), (server, client, index, True):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, index, is_response):
        start_time = time.monotonic()
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                # A receipt is the first response with a signature (2,420 bytes) after the receipt
                # delay (700 ms).
                if (
                    self.cuts_after_receipt
                    and is_response
                    and len(data) > 2420
                    and time.monotonic() - start_time > 0.6
                ):
                    self.failed_indexes.add(index)
                if is_response or index not in self.failed_indexes:
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def set_connected(self, is_connected):
        self.is_connected = is_connected
        while not is_connected and self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def run_scenario(check_scenario):
    """Calls check_scenario(replicas) on a cluster with the robot amr-1.

    It returns (has_bug, message).
    """
    if not os.environ.get("IS_ISOLATED"):
        os.execvpe(
            "unshare",
            ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv],
            {**os.environ, "IS_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
        )
    work_directory = tempfile.mkdtemp()
    os.chdir(work_directory)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        create_key("admin")
        replicas = start_cluster()
        enrol_robot("amr-1")
        has_bug, message = check_scenario(replicas)
        print(("BUG: " if has_bug else "OK: ") + message)
        sys.exit(1 if has_bug else 0)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        for directory in mount_points:
            subprocess.run(["umount", directory])
        shutil.rmtree(work_directory, ignore_errors=True)
