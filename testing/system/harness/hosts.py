"""A deployment on the containers of .ci/use-containers, which Ansible enters with nsenter."""

import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from .agent import Agent
from .assertions import wait_until
from .cluster import QLEASE, REPOSITORY
from .operator import Operator
from .process import Process, Result, run_command
from .sandbox import Sandbox

NETWORK = "192.0.2"
HOST_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
NSENTER_OPTIONS = f"--mount --pid --net --ipc --uts env -i HOME=/root PATH={HOST_PATH}"
BUNDLE_FILE = Path("fleet/trust-bundle.toml")


class Hosts(Operator):
    """Hosts 1 to N with systemd, in the state that deploy.yml leaves. Host 1 has replica 0.

    To save time, the set-up runs the commands of deploy.yml directly.
    """

    def __init__(
        self,
        sandbox: Sandbox,
        replica_count: int = 7,
        gateway_hosts: Sequence[int] = (1,),
        host_count: int = 0,
        suite: str = "ml-dsa-44+fn-dsa-512",
    ) -> None:
        super().__init__(sandbox, QLEASE, sandbox.directory / "fleet/operator.toml")
        self.suite, self.ansible_program = suite, "ansible-playbook"
        self.replica_hosts = list(range(1, replica_count + 1))
        self.gateway_hosts = list(gateway_hosts)
        self.build_package()
        self.start_hosts(max(replica_count, host_count, *gateway_hosts))
        self.run_qlease("keygen operator --out-dir admin")
        self.generate_files()
        self.create_cluster()
        self.cluster_id: str = self.read_json("status")["cluster_id"]

    def build_package(self) -> None:
        root, units = Path("package"), REPOSITORY / "deploy/systemd"
        for name in (
            "DEBIAN",
            "usr/bin",
            "usr/lib/systemd/system",
            "usr/lib/sysusers.d",
            "etc/qlease",
        ):
            (root / name).mkdir(parents=True)
        shutil.copy(QLEASE, root / "usr/bin/qlease")
        for unit_file in units.glob("qlease-*"):
            shutil.copy(unit_file, root / "usr/lib/systemd/system")
        shutil.copy(units / "qlease.sysusers", root / "usr/lib/sysusers.d/qlease.conf")
        script = (REPOSITORY / "deploy/debian/postinst").read_text()
        (root / "DEBIAN/postinst").write_text(script.replace("@PACKAGE@", "qlease"))
        (root / "DEBIAN/postinst").chmod(0o755)
        (root / "DEBIAN/control").write_text(
            "Package: qlease\nVersion: 1\nArchitecture: all\n"
            "Maintainer: qlease\nDescription: qlease\n"
        )
        run_command("dpkg-deb -Znone --build package qlease.deb")
        self.package_checksum = hashlib.sha256(Path("qlease.deb").read_bytes()).hexdigest()

    def start_hosts(self, host_count: int) -> None:
        script = f"""source .ci/use-containers; cd "$work_directory"; mkdir files
            for host in $(seq {host_count}); do
              start_container "host-$host" </dev/null; echo "$container_pid"
            done
            read -r || true"""
        owner = subprocess.Popen(
            ["bash", "-euc", script], cwd=REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.sandbox.callback(owner.communicate)
        assert owner.stdout is not None
        self.host_pids = {host: int(owner.stdout.readline()) for host in range(1, host_count + 1)}
        run_command("ip link add name lan up type bridge")
        run_command(f"ip address add {NETWORK}.100/24 dev lan")
        Path("pids").mkdir()
        for host, pid in self.host_pids.items():
            run_command(
                f"ip link add name port{host} up master lan type veth peer name eth0 netns {pid}"
            )
            self.run_on_host(
                host, f"ip address add {NETWORK}.{host}/24 dev eth0; ip link set eth0 up"
            )
            self.get_route_file(host).write_text(f"{pid}\n")
        Path("enter-host").write_text(
            f'#!/bin/bash\nread -r pid <"{Path.cwd()}/pids/${{@: -2:1}}" ||'
            ' { echo "No route to host" >&2; exit 255; }\n'
            f'exec nsenter --target "$pid" {NSENTER_OPTIONS} sh -c "${{@: -1}}"\n'
        )
        Path("enter-host").chmod(0o755)

    @staticmethod
    def get_route_file(host: int) -> Path:
        """Returns the file without which Ansible cannot reach `host`."""
        return Path(f"pids/{NETWORK}.{host}")

    def run_on_host(
        self, host: int, script: str, check: bool = True, input_text: str = ""
    ) -> Result:
        command = f"nsenter --target {self.host_pids[host]} {NSENTER_OPTIONS} sh -ec"
        return run_command(command, script, check=check, input_text=input_text)

    def copy_to_host(self, host: int, source: str | Path, destination: str) -> None:
        shutil.copyfile(source, f"/proc/{self.host_pids[host]}/root{destination}")

    def disconnect_host(self, host: int) -> None:
        self.get_route_file(host).unlink()
        run_command(f"ip link set port{host} down")

    def generate_files(self, gateway_settings: str = "") -> None:
        """Writes deployment.toml and fleet/. `gateway_settings` is like `, port = 7600`."""
        replicas = ", ".join(
            f'{{ host = "{NETWORK}.{host}", failure_domain = "{host}" }}'
            for host in self.replica_hosts
        )
        gateways = ", ".join(
            f'{{ host = "{NETWORK}.{host}"{gateway_settings} }}' for host in self.gateway_hosts
        )
        Path("deployment.toml").write_text(f"""
            format_version = 1
            package_file = "qlease.deb"
            operator_key_file = "admin/operator.key"
            administrators = {{ admin = "admin/operator.pub" }}
            replicas = [{replicas}]
            sites = [{{ name = "north", zones = ["dock"], gateways = [{gateways}] }}]""")
        self.run_qlease("config generate deployment.toml --out-dir fleet")

    def install_package(self, host: int) -> None:
        self.copy_to_host(host, "qlease.deb", "/run/qlease.deb")
        facts = json.dumps({"checksum": self.package_checksum})
        self.run_on_host(
            host,
            f"""dpkg-deb --fsys-tarfile /run/qlease.deb | tar -x --no-overwrite-dir -C /
            rm /run/qlease.deb; systemd-sysusers qlease.conf; systemctl daemon-reload
            mkdir -p /etc/ansible/facts.d /var/cache/qlease
            echo '{facts}' >/etc/ansible/facts.d/qlease_package.fact""",
        )

    def generate_keys(self, host: int, service: str) -> Path:
        user, directory, options = "qlease", "/var/lib/qlease/keys", f"--suite={self.suite}"
        if service == "gateway":
            user, directory = "qlease-gateway", "/etc/qlease/gateway-keys/1"
            options = f"--site=north --name={NETWORK}.{host}"
        script = f"""install -d -o {user} -g {user} -m 700 {Path(directory).parent} {directory}
            runuser -u {user} -- qlease keygen {service} --out-dir {directory} {options} >&2
            cat {directory}/{service}.pub"""
        public_file = Path(f"fleet/hosts/{NETWORK}.{host}/{service}.pub")
        public_file.write_text(self.run_on_host(host, script).stdout)
        return public_file

    def configure_service(self, host: int, service: str) -> None:
        config_file = Path(f"fleet/hosts/{NETWORK}.{host}/{service}.toml")
        self.copy_to_host(host, BUNDLE_FILE, "/etc/qlease/trust-bundle.toml")
        self.copy_to_host(host, config_file, f"/etc/qlease/{service}.toml")
        variables = (REPOSITORY / "deploy/ansible/group_vars/all.yml").read_text()
        revision = f"{self.package_checksum} {config_file.read_text().rstrip()}"
        facts = {
            "revision": hashlib.sha256(revision.encode()).hexdigest(),
            "time_servers": [],
            "radio_protocol": int(re.findall(r"qlease_radio_protocol: (\d+)", variables)[0]),
        }
        script = f"cat >/etc/ansible/facts.d/qlease_{service}.fact"
        self.run_on_host(host, script, input_text=json.dumps(facts))

    def create_cluster(self) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.install_package, {*self.replica_hosts, *self.gateway_hosts}))
        public_files = [self.generate_keys(host, "replica") for host in self.replica_hosts]
        command = "init cluster --out-dir fleet --admin admin=admin/operator.pub --replica"
        self.run_qlease(command, *public_files)
        for host in self.replica_hosts:
            self.configure_service(host, "replica")
            self.copy_to_host(host, "fleet/genesis.bin", "/etc/qlease/genesis.bin")
            self.run_on_host(
                host,
                "runuser -u qlease -- qlease init replica --config /etc/qlease/replica.toml "
                "--genesis /etc/qlease/genesis.bin",
            )
        Path("fleet/genesis.bin").unlink()
        self.control_replicas("enable --now", self.replica_hosts)
        self.wait_for_replicas(len(self.replica_hosts))
        for host in self.gateway_hosts:
            self.generate_keys(host, "gateway")
        self.submit_change("site apply deployment.toml --hosts-dir fleet/hosts")
        for host in self.gateway_hosts:
            self.configure_service(host, "gateway")
            self.run_on_host(host, "systemctl enable --now qlease-gateway")
        self.wait_for_gateways(len(self.gateway_hosts))
        self.submit_change("site set-gateways --skip-check")

    def control_replicas(self, action: str, hosts: Iterable[int]) -> None:
        for host in hosts:
            self.run_on_host(host, f"systemctl {action} qlease-replica")

    def count_ready_replicas(self) -> int | None:
        output = self.run_qlease("status --output json", check=False).stdout
        return dict(json.loads(output or "{}")).get("ready_count")

    def wait_for_replicas(self, count: int, timeout_s: float = 90) -> None:
        description = f"{count} ready replicas"
        wait_until(lambda: self.count_ready_replicas() == count, description, timeout_s, 0.3)

    def count_ready_gateways(self) -> int:
        """Counts the connected hosts. A gateway's monitoring port is on its own loopback."""
        probe = "curl -sf --max-time 2 http://127.0.0.1:7501/readyz"
        hosts = [host for host in self.gateway_hosts if self.get_route_file(host).exists()]
        return sum(self.run_on_host(host, probe, check=False).returncode == 0 for host in hosts)

    def wait_for_gateways(self, count: int, timeout_s: float = 90) -> None:
        description = f"{count} ready gateways"
        wait_until(lambda: self.count_ready_gateways() == count, description, timeout_s, 0.3)

    def start_agent(self) -> Agent:
        """Runs the agent of amr-1 on the control machine, and waits for its lease."""
        self.submit_change("robot join-token create --site north --zone dock --out north.token")
        self.run_qlease("agent join amr-1 --token-file north.token --dir amr-1")
        program, directory = QLEASE.with_name("qlease-agent"), self.sandbox.directory / "amr-1"
        agent = self.sandbox.add_process(
            Agent(Path(f"{directory}.log"), program, directory, "amr-1")
        )
        agent.start_process()
        command = "robot approve amr-1 --token-file north.token"
        wait_until(lambda: not self.submit_change(command, check=False).returncode, "the approval")
        agent.wait_for_lease()
        return agent

    def install_robot(self, host: int) -> tuple[str, ...]:
        """Starts an agent on `host`, and returns the options with which deploy.yml upgrades it."""
        self.submit_change("robot join-token create --site north --zone dock --out north.token")
        self.install_package(host)
        self.copy_to_host(host, "north.token", "/run/north.token")
        self.run_on_host(host, "qlease agent join amr-2 --token-file /run/north.token")
        self.run_on_host(host, "systemctl start qlease-agent")
        Path("robots.ini").write_text(f"[robots]\n{NETWORK}.{host}\n")
        return "-i", "robots.ini", "-e", "qlease_agent_package_file=qlease.deb"

    def delete_data_directories(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            self.run_on_host(host, "systemctl stop qlease-replica; rm -r /var/lib/qlease/data")

    def replace_replica(self, host: int, bundle_file: Path) -> None:
        """Follows "Replace a replica" in docs/deployment.md, and exports `bundle_file`."""
        self.control_replicas("stop", [host])
        self.run_on_host(host, "rm -r /var/lib/qlease /etc/ansible/facts.d/qlease_replica.fact")
        key_file = self.generate_keys(host, "replica")
        command = f"cluster replace-replica {host - 1} --public-key {key_file}"
        wait_until(lambda: not self.submit_change(command, check=False).returncode, command, 90)
        self.run_qlease("cluster export-bundle --out", bundle_file)
        self.copy_to_host(host, bundle_file, "/etc/qlease/trust-bundle.toml")
        self.control_replicas("start", [host])
        self.wait_for_replicas(len(self.replica_hosts))

    def start_playbook(self, name: str, *options: str, **variables: object) -> Process:
        defaults: dict[str, object] = {"qlease_retry_count": 20}
        if name == "recover.yml":
            defaults["qlease_lost_cluster"] = self.cluster_id
        self.playbook = self.sandbox.start_process(
            self.sandbox.create_name("playbook"),
            self.ansible_program,
            "--inventory=fleet/inventory.json",
            REPOSITORY / "deploy/ansible" / name,
            f"--extra-vars={json.dumps(defaults | variables)}",
            *options,
            PATH=f"{Path.cwd()}/package/usr/bin:{os.environ['PATH']}",
            ANSIBLE_HOME=f"{Path.cwd()}/ansible",
            ANSIBLE_FORKS="8",
            ANSIBLE_NOCOLOR="1",
            ANSIBLE_PYTHON_INTERPRETER="/usr/bin/python3",
            ANSIBLE_SSH_ARGS="-C",
            ANSIBLE_SSH_EXECUTABLE=f"{Path.cwd()}/enter-host",
            ANSIBLE_SSH_TRANSFER_METHOD="piped",
            ANSIBLE_SSH_USETTY="false",
            LC_ALL="C.UTF-8",
        )
        return self.playbook

    def run_playbook(self, name: str, *options: str, **variables: object) -> int:
        """Returns the exit code of a playbook that has run to its end."""
        exit_code = self.start_playbook(name, *options, **variables).wait_for_exit(800)
        assert "PLAY RECAP" in self.playbook.read_log()
        print(f"{name} exited with {exit_code}. {self.describe_first_failure()}")
        return exit_code

    def interrupt_recovery(self, has_progressed: Callable[[], bool]) -> None:
        """Runs recover.yml, and kills it as soon as `has_progressed` is true."""
        process = self.start_playbook("recover.yml")
        wait_until(lambda: has_progressed() or not process.is_running(), "the progress", 600, 0.01)
        assert process.is_running(), self.describe_first_failure()
        kill_descendants(process.popen.pid)
        process.wait_for_exit()

    def describe_first_failure(self) -> str:
        log = self.playbook.read_log()
        failure = re.search(r"(?m)^(?:fatal|failed): .*?=> (\{.*\})$(?!\n\.\.\.ignoring)", log)
        if not failure:
            return ""
        task = re.findall(r"(?m)^TASK \[(.*)\]", log[: failure.start()])[-1]
        result = json.loads(failure[1])
        return f"Task '{task}' failed: {str(result.get('stderr') or result.get('msg'))[-400:]}"

    def confirm_robots(self) -> dict[str, str]:
        """Reinstates the robots that recover.yml has listed, and returns all statuses."""
        assert "active" not in self.get_robot_statuses().values()
        id_file = f"fleet/lost-{self.cluster_id}/unconfirmed-robots.txt"
        self.submit_change("robot reinstate --ids-from", id_file)
        return self.get_robot_statuses()


def kill_descendants(process_id: int) -> None:
    """Kills a process tree. Ansible's workers have process groups of their own."""
    with suppress(ProcessLookupError):
        os.kill(process_id, signal.SIGSTOP)
        for child_id in run_command("pgrep --parent", process_id, check=False).stdout.split():
            kill_descendants(int(child_id))
        os.kill(process_id, signal.SIGKILL)
