"""Clusters for the reproductions in this directory.

`Cluster` runs on loopback. `Fleet` runs in the containers of .ci/use-containers, which Ansible enters with nsenter
in place of SSH. Both exist only in the script's private network namespace.
"""

import contextlib
import hashlib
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROJECT_DIRECTORY = Path.cwd()
QLEASE = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv[2:]
NETWORK = "192.0.2"
HOST_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
exit_stack = contextlib.ExitStack()


def run_reproduction(reproduce):
    """Call `reproduce`, which returns (is_bug, message), in a new network namespace and temporary
    directory.
    """
    if "QLEASE_IS_ISOLATED" not in os.environ:
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        environment.update(QLEASE_IS_ISOLATED="1", PYTHONDONTWRITEBYTECODE="1")
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], environment
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.environ.pop("QLEASE_CONFIG", None)
    work_directory = tempfile.mkdtemp(prefix="qlease-recovery-")
    os.chdir(work_directory)
    try:
        with exit_stack:
            run_command("ip", "link", "set", "lo", "up")
            is_bug, message = reproduce()
    except Exception:
        traceback.print_exc()
        print("ERROR: the set-up failed")
        sys.exit(2)
    finally:
        if os.environ.get("KEEP_FILES"):
            print(f"files are in {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    print(("BUG: " if is_bug else "OK: ") + " ".join(message.split()))
    sys.exit(int(is_bug))


def run_command(*arguments, check=True, **options):
    if "input" not in options:
        options.setdefault("stdin", subprocess.DEVNULL)
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=300, **options
    )
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{arguments} exited with {result.returncode}: {result.stdout[-1000:]} "
            f"{result.stderr[-2000:]}"
        )
    return result


def run_qlease(*arguments, **options):
    return run_command(QLEASE, *arguments, **options)


def start_process(log_file, *arguments, **options):
    with open(log_file, "a") as log:
        process = subprocess.Popen(
            list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
        )
    exit_stack.callback(kill_process, process)
    return process


def kill_process(process):
    """Kill `process` and its descendants."""
    pending_pids, stopped_pids = [process.pid] if process.poll() is None else [], []
    while pending_pids:
        pid = pending_pids.pop()
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGSTOP)
            stopped_pids.append(pid)
            pending_pids += map(
                int, run_command("pgrep", "--parent", pid, check=False).stdout.split()
            )
    for pid in stopped_pids:
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    process.wait()


def poll_until(condition, timeout_s, interval_s=0.3):
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(condition, description, timeout_s=90, interval_s=0.3):
    if not poll_until(condition, timeout_s, interval_s):
        raise TimeoutError(f"timeout of {timeout_s} s while waiting for {description}")


def is_ready(monitoring_address):
    try:
        with urllib.request.urlopen(f"http://{monitoring_address}/readyz", timeout=2):
            return True
    except OSError:
        return False


def compute_sha256(text):
    return hashlib.sha256(text.encode()).hexdigest()


class Operator:
    """The commands of the operator whose configuration is `config_file`."""

    config_file: Path

    def run_client(self, *arguments, **options):
        return run_qlease(*arguments, "--config", self.config_file, **options)

    def read_json(self, *arguments, **options):
        return json.loads(self.run_client(*arguments, "--output=json", **options).stdout or "{}")

    def get_status(self):
        return self.read_json("status", check=False)

    def wait_for_replicas(self, ready_count):
        wait_until(
            lambda: self.get_status().get("ready_count") == ready_count,
            f"{ready_count} ready replicas",
        )

    def enrol_robot(self, robot_id, *options):
        self.run_client(
            "robot",
            "enrol",
            robot_id,
            "--site=north",
            "--zone=dock",
            "--key-hash",
            compute_sha256(robot_id),
            "--yes",
            *options,
        )

    def revoke_robot(self, robot_id, *options, check=True):
        return self.run_client(
            "robot", "revoke", robot_id, "--reason=stolen", "--yes", *options, check=check
        )

    def get_robot_statuses(self):
        """Return each robot's status by ID, or nothing without a quorum."""
        result = self.run_client("robot", "list", "--output=json", check=False)
        return (
            {robot["id"]: robot["status"] for robot in json.loads(result.stdout)}
            if result.returncode == 0
            else {}
        )

    def start_agent(self, robot_id, zone="dock"):
        token_file = f"{robot_id}.token"
        self.run_client(
            "robot", "join-token", "create", "--site=north", "--zone", zone, "--out", token_file
        )
        run_qlease("agent", "join", robot_id, "--token-file", token_file, "--dir", robot_id)
        process = start_process(
            f"{robot_id}.log", QLEASE, "agent", "run", "--config", f"{robot_id}/agent.toml"
        )
        approval = ("robot", "approve", robot_id, "--token-file", token_file, "--yes")
        wait_until(
            lambda: self.run_client(*approval, check=False).returncode == 0,
            f"the approval of {robot_id}",
        )
        wait_until(lambda: get_motion_mode(robot_id) == "normal", f"a lease for {robot_id}")
        return process


def call_agent(robot_id, /, **request):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(f"{robot_id}/agent.sock")
        lines = connection.makefile()
        lines.readline()
        connection.sendall(json.dumps(request).encode() + b"\n")
        return json.loads(lines.readline())


def get_motion_mode(robot_id):
    return call_agent(robot_id, method="get_motion")["mode"]


def create_operator_key(name):
    if not Path(name).exists():
        run_qlease("keygen", "operator", "--out-dir", name)
    return f"{name}/operator.pub"


class Cluster(Operator):
    """Seven replicas on loopback.

    Successive clusters have the same addresses and administrator key.
    """

    def __init__(self, name, *init_options):
        self.directory = Path(name).resolve()
        self.bundle_file = self.directory / "trust-bundle.toml"
        self.config_file = self.directory / "operator.toml"
        self.replicas, self.gateway = [], None
        administrator_key = create_operator_key("admin")
        directories = [self.directory / f"replica-{index}" for index in range(7)]
        for directory in directories:
            run_qlease("keygen", "replica", "--out-dir", directory)
        if "--backup" not in init_options:
            init_options += (f"--admin=admin={administrator_key}",)
        public_files = [directory / "replica.pub" for directory in directories]
        run_qlease(
            "init",
            "cluster",
            "--replica",
            *public_files,
            "--out-dir",
            self.directory,
            *init_options,
        )
        addresses = [f"127.0.0.1:{7400 + index}" for index in range(7)]
        self.common_settings = f'replica_addresses = {json.dumps(addresses)}\ntrust_bundle_file = "{self.bundle_file}"\n'
        for index, directory in enumerate(directories):
            config_file = directory / "replica.toml"
            config_file.write_text(
                f'{self.common_settings}id = {index}\nlisten_address = "{addresses[index]}"\ndata_directory = "data"\n'
                'identity_key_file = "identity.key"\nattestation_key_file = "attestation.key"\n'
            )
            run_qlease(
                "init",
                "replica",
                "--config",
                config_file,
                "--genesis",
                self.directory / "genesis.bin",
            )
            self.replicas.append(
                start_process(directory / "log", QLEASE, "replica", "--config", config_file)
            )
        self.config_file.write_text(
            f'{self.common_settings}key_file = "../admin/operator.key"\n[gateways]\nnorth = ["127.0.0.1:7500"]\n'
        )
        self.wait_for_replicas(7)

    def create_site(self, zones="dock"):
        self.run_client("site", "create", "north", "--zone", zones, "--yes")

    def start_gateway(self):
        directory = self.directory / "gateway"
        run_qlease("keygen", "gateway", "--site=north", "--name=north-a", "--out-dir", directory)
        self.run_client("gateway-key", "add", directory / "gateway.pub", "--yes")
        (directory / "gateway.toml").write_text(
            f'{self.common_settings}site = "north"\nlisten_address = "127.0.0.1:7500"\n'
            'monitoring_address = "127.0.0.1:7501"\nkey_file = "gateway.key"\n'
        )
        self.gateway = start_process(
            directory / "log", QLEASE, "gateway", "--config", directory / "gateway.toml"
        )
        wait_until(lambda: is_ready("127.0.0.1:7501"), "the gateway")

    def get_data_directory(self, index):
        return self.directory / f"replica-{index}/data"

    def stop_servers(self):
        for process in filter(None, [*self.replicas, self.gateway]):
            kill_process(process)

    def restore_backup(self):
        """Return a new cluster from this one's backup.archive, with its active robots."""
        options = "--backup", "backup.archive", "--backup-trust-bundle", self.bundle_file
        return Cluster("new", *options, "--assume-no-later-revocations")


class Fleet(Operator):
    """Hosts 1 to N with systemd, in the state that deploy.yml leaves. Host `index + 1` has replica `index`.

    To save time, the set-up runs the commands of deploy.yml directly.
    """

    def __init__(self, replica_count=7, gateway_hosts=(1,), host_count=0, suite="ml-dsa-44"):
        self.suite = suite
        self.replica_hosts, self.gateway_hosts = (
            list(range(1, replica_count + 1)),
            list(gateway_hosts),
        )
        self.config_file = Path("fleet/operator.toml").resolve()
        self.playbook_count = 0
        self.build_package("1")
        self.start_hosts(max(replica_count, host_count, *gateway_hosts))
        create_operator_key("admin")
        self.generate_files()
        self.create_cluster()
        self.cluster_id = self.get_status()["cluster_id"]

    def build_package(self, version):
        root, units = Path("package"), PROJECT_DIRECTORY / "deploy/systemd"
        for name in [
            "DEBIAN",
            "usr/bin",
            "usr/lib/systemd/system",
            "usr/lib/sysusers.d",
            "etc/qlease",
        ]:
            (root / name).mkdir(parents=True, exist_ok=True)
        if not (root / "usr/bin/qlease").exists():
            shutil.copy(QLEASE, root / "usr/bin/qlease")
        for unit_file in units.glob("*.service"):
            shutil.copy(unit_file, root / "usr/lib/systemd/system")
        shutil.copy(units / "qlease.sysusers", root / "usr/lib/sysusers.d/qlease.conf")
        (root / "DEBIAN/postinst").write_text(
            (PROJECT_DIRECTORY / "deploy/debian/postinst")
            .read_text()
            .replace("@PACKAGE@", "qlease")
        )
        (root / "DEBIAN/postinst").chmod(0o755)
        (root / "DEBIAN/control").write_text(
            f"Package: qlease\nVersion: {version}\nArchitecture: all\nMaintainer: "
            "qlease\nDescription: qlease\n"
        )
        run_command("dpkg-deb", "-Znone", "--build", root, "qlease.deb")
        self.package_checksum = hashlib.sha256(Path("qlease.deb").read_bytes()).hexdigest()

    def start_hosts(self, host_count):
        script = f"""source .ci/use-containers; cd "$work_directory"; mkdir files
            for host in $(seq {host_count}); do start_container "host-$host" </dev/null; echo "$container_pid"; done; read -r || true"""
        owner = subprocess.Popen(
            ["bash", "-euc", script],
            cwd=PROJECT_DIRECTORY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        exit_stack.callback(owner.communicate)
        self.host_pids = {host: int(owner.stdout.readline()) for host in range(1, host_count + 1)}
        run_command(
            "sh",
            "-ec",
            f"ip link add name lan type bridge; ip address add {NETWORK}.100/24 dev lan; ip link "
            "set lan up",
        )
        Path("pids").mkdir()
        for host, pid in self.host_pids.items():
            run_command(
                *f"ip link add name port{host} up master lan type veth peer name eth0 netns {pid}".split()
            )
            self.run_on_host(
                host, f"ip address add {NETWORK}.{host}/24 dev eth0; ip link set eth0 up"
            )
            Path(f"pids/{NETWORK}.{host}").write_text(f"{pid}\n")
        connector = Path("enter-host").resolve()
        connector.write_text(
            f'#!/bin/bash\nread -r pid <"{Path.cwd()}/pids/${{@: -2:1}}" || {{ echo "No route to host" >&2; exit 255; }}\n'
            f'exec nsenter --target "$pid" --mount --pid --net --ipc --uts env -i HOME=/root PATH={HOST_PATH} sh -c "${{@: -1}}"\n'
        )
        connector.chmod(0o755)
        os.environ.update(
            PATH=f"{Path.cwd()}/package/usr/bin:{os.environ['PATH']}:{PROJECT_DIRECTORY}/target/venv/bin",
            ANSIBLE_HOME=f"{Path.cwd()}/ansible",
            ANSIBLE_FORKS="8",
            ANSIBLE_NOCOLOR="1",
            ANSIBLE_PYTHON_INTERPRETER="/usr/bin/python3",
            ANSIBLE_SSH_ARGS="-C",
            ANSIBLE_SSH_EXECUTABLE=str(connector),
            ANSIBLE_SSH_TRANSFER_METHOD="piped",
            ANSIBLE_SSH_USETTY="false",
            LC_ALL="C.UTF-8",
        )

    def run_on_host(self, host, script, **options):
        namespaces = [
            "--target",
            self.host_pids[host],
            "--mount",
            "--pid",
            "--net",
            "--ipc",
            "--uts",
        ]
        return run_command(
            "nsenter", *namespaces, "env", "-i", f"PATH={HOST_PATH}", "sh", "-ec", script, **options
        )

    def copy_to_host(self, host, source, destination):
        with open(source, "rb") as file:
            self.run_on_host(host, f"cat >{destination}", stdin=file)

    def disconnect_host(self, host):
        Path(f"pids/{NETWORK}.{host}").unlink()
        run_command("ip", "link", "set", f"port{host}", "down")

    def generate_files(self):
        replicas = ", ".join(
            f'{{ host = "{NETWORK}.{host}", failure_domain = "{host}" }}'
            for host in self.replica_hosts
        )
        gateways = ", ".join(f'{{ host = "{NETWORK}.{host}" }}' for host in self.gateway_hosts)
        Path("deployment.toml").write_text(
            'format_version = 1\npackage_file = "qlease.deb"\noperator_key_file = "admin/operator.key"\n'
            f'administrators = {{ admin = "admin/operator.pub" }}\nreplicas = [{replicas}]\n'
            f'[[sites]]\nname = "north"\nzones = ["dock"]\ngateways = [{gateways}]\n'
        )
        run_qlease("config", "generate", "deployment.toml", "--out-dir", "fleet")

    def install_package(self, host):
        with open("qlease.deb", "rb") as package:
            script = f"""dpkg-deb --fsys-tarfile /dev/stdin | tar -x --no-overwrite-dir -C /
                systemd-sysusers qlease.conf; systemctl daemon-reload; mkdir -p /etc/ansible/facts.d /var/cache/qlease
                echo '{{"checksum": "{self.package_checksum}"}}' >/etc/ansible/facts.d/qlease_package.fact"""
            self.run_on_host(host, script, stdin=package)

    def generate_keys(self, host, service):
        user, directory, options = "qlease", "/var/lib/qlease/keys", f"--suite={self.suite}"
        if service == "gateway":
            user, directory, options = (
                "qlease-gateway",
                "/etc/qlease/gateway-keys/1",
                f"--site=north --name={NETWORK}.{host}",
            )
        script = f"""install -d -o {user} -g {user} -m 700 {Path(directory).parent} {directory}
            runuser -u {user} -- qlease keygen {service} --out-dir {directory} {options} >&2; cat {directory}/{service}.pub"""
        public_file = Path(f"fleet/hosts/{NETWORK}.{host}/{service}.pub")
        public_file.write_text(self.run_on_host(host, script).stdout)
        return public_file

    def configure_service(self, host, service, bundle_file="fleet/trust-bundle.toml"):
        config_file = Path(f"fleet/hosts/{NETWORK}.{host}/{service}.toml")
        self.copy_to_host(host, bundle_file, "/etc/qlease/trust-bundle.toml")
        self.copy_to_host(host, config_file, f"/etc/qlease/{service}.toml")
        variables = (PROJECT_DIRECTORY / "deploy/ansible/group_vars/all.yml").read_text()
        facts = {
            "revision": compute_sha256(
                f"{self.package_checksum} {config_file.read_text().rstrip()}"
            ),
            "time_servers": [],
            "radio_protocol": int(re.search(r"qlease_radio_protocol: (\d+)", variables)[1]),
        }
        self.run_on_host(
            host, f"cat >/etc/ansible/facts.d/qlease_{service}.fact", input=json.dumps(facts)
        )

    def create_cluster(self):
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.install_package, {*self.replica_hosts, *self.gateway_hosts}))
            public_files = list(
                executor.map(lambda host: self.generate_keys(host, "replica"), self.replica_hosts)
            )
        run_qlease(
            "init",
            "cluster",
            "--out-dir=fleet",
            "--admin=admin=admin/operator.pub",
            "--replica",
            *public_files,
        )
        for host in self.replica_hosts:
            self.configure_service(host, "replica")
            self.copy_to_host(host, "fleet/genesis.bin", "/etc/qlease/genesis.bin")
            self.run_on_host(
                host,
                "runuser -u qlease -- qlease init replica --config /etc/qlease/replica.toml "
                "--genesis /etc/qlease/genesis.bin",
            )
        Path("fleet/genesis.bin").unlink()
        for host in self.replica_hosts:
            self.run_on_host(host, "systemctl enable --now qlease-replica")
        self.wait_for_replicas(len(self.replica_hosts))
        for host in self.gateway_hosts:
            self.generate_keys(host, "gateway")
        self.run_client("site", "apply", "deployment.toml", "--hosts-dir=fleet/hosts", "--yes")
        for host in self.gateway_hosts:
            self.configure_service(host, "gateway")
            self.run_on_host(host, "systemctl enable --now qlease-gateway")
        wait_until(lambda: self.count_ready_gateways() == len(self.gateway_hosts), "the gateways")
        self.run_client("site", "set-gateways", "--skip-check")

    def count_ready_gateways(self):
        """Count the connected hosts. A gateway's monitoring port is on its own loopback address."""
        probe = "curl", "-sf", "--max-time", 2, "http://127.0.0.1:7501/readyz"
        commands = [
            ("nsenter", "--target", self.host_pids[host], "--net", *probe)
            for host in self.gateway_hosts
            if Path(f"pids/{NETWORK}.{host}").exists()
        ]
        return sum(run_command(*command, check=False).returncode == 0 for command in commands)

    def delete_data_directories(self, hosts):
        for host in hosts:
            self.run_on_host(host, "systemctl stop qlease-replica; rm -r /var/lib/qlease/data")

    def replace_replica(self, host, bundle_file):
        """Follow "Replace a replica" in docs/deployment.md, and export the new trust bundle to
        `bundle_file`.
        """
        self.run_on_host(
            host,
            "systemctl stop qlease-replica; rm -r /var/lib/qlease "
            "/etc/ansible/facts.d/qlease_replica.fact",
        )
        command = (
            "cluster",
            "replace-replica",
            host - 1,
            "--public-key",
            self.generate_keys(host, "replica"),
            "--yes",
        )
        wait_until(
            lambda: self.run_client(*command, check=False).returncode == 0, "the replacement"
        )
        self.run_client("cluster", "export-bundle", "--out", bundle_file)
        self.copy_to_host(host, bundle_file, "/etc/qlease/trust-bundle.toml")
        self.run_on_host(host, "systemctl start qlease-replica")
        self.wait_for_replicas(len(self.replica_hosts))

    def start_playbook(self, name, *options):
        self.playbook_count += 1
        self.playbook_log = Path(f"playbook-{self.playbook_count}.log")
        if name == "recover.yml":
            options += ("-e", f"qlease_lost_cluster={self.cluster_id}")
        playbook_file = PROJECT_DIRECTORY / "deploy/ansible" / name
        return start_process(
            self.playbook_log,
            "ansible-playbook",
            "-i",
            "fleet/inventory.json",
            playbook_file,
            "-e",
            "qlease_retry_count=20",
            *options,
        )

    def run_playbook(self, name, *options):
        """Return the playbook's exit code."""
        exit_code = self.start_playbook(name, *options).wait(800)
        print(f"{name} exited with {exit_code}. {self.describe_first_failure()}", flush=True)
        return exit_code

    def confirm_robots(self):
        """Reinstate the robots that recover.yml has listed, and return all statuses."""
        assert "active" not in self.get_robot_statuses().values(), "a robot was restored as active"
        id_file = f"fleet/lost-{self.cluster_id}/unconfirmed-robots.txt"
        self.run_client("robot", "reinstate", "--ids-from", id_file, "--reason=reviewed", "--yes")
        return self.get_robot_statuses()

    def describe_first_failure(self):
        log = self.playbook_log.read_text()
        failure = re.search(
            r"^(?:fatal|failed): .*?=> (\{.*\})$(?!\n\.\.\.ignoring)", log, re.MULTILINE
        )
        if not failure:
            return ""
        task, result = (
            re.findall(r"^TASK \[(.*)\]", log[: failure.start()], re.MULTILINE)[-1],
            json.loads(failure[1]),
        )
        return (
            f"Task '{task}' failed: {str(result.get('stderr') or result.get('msg')).strip()[-400:]}"
        )

    def interrupt_recovery(self):
        """Run recover.yml, and kill it after it has selected the backup and before it moves any
        data.
        """
        process = self.start_playbook("recover.yml")
        selection_file = Path(f"fleet/lost-{self.cluster_id}/backup.json")

        def has_selected():
            return (
                selection_file.exists()
                or "PLAY [Remove the servers" in self.playbook_log.read_text()
            )

        wait_until(
            lambda: has_selected() or process.poll() is not None,
            "the selection of a backup",
            600,
            0.01,
        )
        if process.poll() is not None:
            raise RuntimeError(
                f"recover.yml ended before the interruption. {self.describe_first_failure()}"
            )
        kill_process(process)
