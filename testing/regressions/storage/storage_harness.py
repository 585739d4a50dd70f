"""Runs seven replicas in private network and mount namespaces, with a TCP proxy on each link
between replicas.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

REPLICA_IDS = range(7)
MINIMUM_LINK_BYTES_PER_S = 5_000_000 // 8
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    """A step before the checked outcome failed."""


def poll_until(predicate, timeout_s, interval_s=0.1):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate, description, timeout_s=60):
    if not poll_until(predicate, timeout_s):
        raise SetupError(f"timeout of {timeout_s} s expired: {description}")


class PeerNetwork:
    """Forwards the replicas' connections to each other. Operators and gateways connect directly."""

    def __init__(self):
        self.blocked_directions = set()
        self.inbound_bytes_per_s = {}
        self.inbound_byte_counts = dict.fromkeys(REPLICA_IDS, 0)
        self.next_send_times = dict.fromkeys(REPLICA_IDS, 0.0)
        self.lock = threading.Lock()
        for client_id in REPLICA_IDS:
            for server_id in REPLICA_IDS:
                listener = socket.create_server(("127.0.0.1", self.get_port(client_id, server_id)))
                threading.Thread(
                    target=self.accept_connections,
                    args=(listener, client_id, server_id),
                    daemon=True,
                ).start()

    @staticmethod
    def get_port(client_id, server_id):
        return 8000 + 10 * client_id + server_id

    def block_links(self, left_ids, right_ids):
        pairs = {(left, right) for left in left_ids for right in right_ids if left != right}
        self.blocked_directions |= pairs | {(right, left) for left, right in pairs}

    def unblock_links(self):
        self.blocked_directions = set()

    def accept_connections(self, listener, client_id, server_id):
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", 7400 + server_id))
            except OSError:
                client.close()
                continue
            for arguments in (
                (client, server, client_id, server_id),
                (server, client, server_id, client_id),
            ):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, source_id, destination_id):
        with contextlib.suppress(OSError):
            while (data := source.recv(16384)) and (
                source_id,
                destination_id,
            ) not in self.blocked_directions:
                with self.lock:
                    rate, now = self.inbound_bytes_per_s.get(destination_id), time.monotonic()
                    send_time = (
                        max(now, self.next_send_times[destination_id]) + len(data) / rate
                        if rate
                        else now
                    )
                    self.next_send_times[destination_id] = send_time
                    self.inbound_byte_counts[destination_id] += len(data)
                if rate:
                    time.sleep(send_time - now)
                destination.sendall(data)
        for connection in source, destination:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Cluster:
    """All paths are relative to the working directory."""

    def __init__(self, binary):
        self.binary = binary
        self.network = PeerNetwork()
        self.processes = []
        self.replicas = {}
        self.environment = dict(
            os.environ, QLEASE_CONFIG=str(Path("admin/operator.toml").resolve()), NO_COLOR="1"
        )

    def run_command(self, *arguments, check=True):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if check and result.returncode:
            raise SetupError(
                f"{command[1:4]} exited with {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def start_process(self, log_file, *arguments):
        with open(log_file, "a") as log:
            command = [self.binary, *map(str, arguments)]
            self.processes.append(
                subprocess.Popen(
                    command, env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            )
        return self.processes[-1]

    def write_replica_config(self, replica_id, directory, bundle_file="../trust-bundle.toml"):
        addresses = [
            f"127.0.0.1:{self.network.get_port(replica_id, peer_id)}" for peer_id in REPLICA_IDS
        ]
        Path(directory, "replica.toml").write_text(
            f'id = {replica_id}\nlisten_address = "127.0.0.1:{7400 + replica_id}"\n'
            f'monitoring_address = "127.0.0.1:{7410 + replica_id}"\nreplica_addresses = {json.dumps(addresses)}\n'
            f'data_directory = "data"\ntrust_bundle_file = "{bundle_file}"\n'
            'identity_key_file = "identity.key"\nattestation_key_file = "attestation.key"\n'
        )

    def create_files(self):
        for replica_id in REPLICA_IDS:
            self.run_command("keygen", "replica", "--out-dir", f"replica-{replica_id}")
            self.write_replica_config(replica_id, f"replica-{replica_id}")
        self.run_command("keygen", "operator", "--out-dir", "admin")
        key_files = [f"replica-{replica_id}/replica.pub" for replica_id in REPLICA_IDS]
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
        addresses = [f"127.0.0.1:{7400 + replica_id}" for replica_id in REPLICA_IDS]
        Path("admin/operator.toml").write_text(
            f'replica_addresses = {json.dumps(addresses)}\ntrust_bundle_file = "../trust-bundle.toml"\nkey_file = "operator.key"\n'
        )

    def initialize_replica(self, replica_id, check=True):
        return self.run_command(
            "init",
            "replica",
            "--config",
            f"replica-{replica_id}/replica.toml",
            "--genesis",
            "genesis.bin",
            check=check,
        )

    def start_replicas(self, replica_ids, directory=None):
        for replica_id in replica_ids:
            path = directory or f"replica-{replica_id}"
            self.replicas[replica_id] = self.start_process(
                f"{path}/log", "replica", "--config", f"{path}/replica.toml"
            )

    def stop_replicas(self, replica_ids, signal_number=signal.SIGTERM):
        for replica_id in replica_ids:
            self.replicas[replica_id].send_signal(signal_number)
        for replica_id in replica_ids:
            self.replicas[replica_id].wait(30)

    def replace_disk(self, replica_id):
        self.stop_replicas([replica_id])
        shutil.rmtree(f"replica-{replica_id}/data")
        self.start_replicas([replica_id])

    def start_cluster(self, robot_count=10):
        """Creates the cluster with the site north and the robots robot-1 to robot-`robot_count`."""
        self.create_files()
        for replica_id in REPLICA_IDS:
            self.initialize_replica(replica_id)
        self.start_replicas(REPLICA_IDS)
        self.wait_for_ready_count(7)
        self.run_command("site", "create", "north", "--zone", "dock")
        rows = [f"robot-{index},north,dock,{index:064x}\n" for index in range(1, robot_count + 1)]
        Path("robots.csv").write_text("id,site,zones,key_hash\n" + "".join(rows))
        self.run_command(
            "robot", "import", "robots.csv", "--reason", "initial fleet", "--yes", "--timeout", 60
        )

    def extend_audit_log(self, decision_count):
        """Relabels all robots `decision_count` times.

        Each decision adds about 300 bytes a robot to the audit log.
        """
        processes = []
        for index in range(decision_count):
            arguments = [
                "--site",
                "north",
                "--set",
                f"note={index:0240}",
                "--reason",
                "relabel",
                "--yes",
                "--timeout",
                60,
            ]
            processes.append(self.start_process("label.log", "robot", "label", *arguments))
            time.sleep(0.15)
            if index >= 6:
                processes[index - 6].wait()
        # Exit code 3 is a version conflict between two of these decisions. Both are in the audit
        # log.
        if exit_codes := {process.wait() for process in processes} - {0, 3}:
            raise SetupError(
                f"robot label exited with {exit_codes}: {Path('label.log').read_text()[-600:]}"
            )

    def revoke_robot(self, robot_id, *arguments, check=True):
        return self.run_command(
            "robot", "revoke", robot_id, "--reason", "suspect", "--yes", *arguments, check=check
        )

    def get_robot_status(self, robot_id):
        """Returns None if the read fails."""
        result = self.run_command("robot", "list", "--output", "json", check=False)
        return (
            None
            if result.returncode
            else next(row["status"] for row in json.loads(result.stdout) if row["id"] == robot_id)
        )

    def get_status(self):
        return json.loads(
            self.run_command("status", "--output", "json", "--timeout", 3, check=False).stdout
            or "{}"
        )

    def get_ready_count(self):
        return self.get_status().get("ready_count", 0)

    def wait_for_ready_count(self, ready_count):
        wait_until(
            lambda: self.get_ready_count() >= ready_count, f"{ready_count} replicas are ready"
        )

    def read_endpoint(self, replica_id, path):
        """Returns None unless the HTTP status is 200."""
        try:
            with HTTP_OPENER.open(
                f"http://127.0.0.1:{7410 + replica_id}/{path}", timeout=3
            ) as response:
                return response.read().decode()
        except OSError:
            return None

    def is_ready(self, replica_id):
        return self.read_endpoint(replica_id, "readyz") is not None

    def get_metric(self, replica_id, name):
        match = re.search(
            rf"^qlease_replica_{name} (\d+)",
            self.read_endpoint(replica_id, "metrics") or "",
            re.MULTILINE,
        )
        return int(match[1]) if match else None


def get_last_line(text):
    return text.strip().rpartition("\n")[2][:300]


def run_reproduction(reproduce):
    """Calls `reproduce(cluster, is_control)`, which returns whether the bug showed and a
    description, and exits.
    """
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"usage: {sys.argv[0]} PATH_TO_QLEASE [--control]")
        sys.exit(2)
    if not os.environ.get("IS_STORAGE_ISOLATED"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
            dict(os.environ, IS_STORAGE_ISOLATED="1"),
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    binary, work_directory, cluster = (
        str(Path(sys.argv[1]).resolve()),
        tempfile.mkdtemp(prefix="qlease-storage-"),
        None,
    )
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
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
