"""Replicas, gateways and the enrolment of agents."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

from .agent import Agent
from .assertions import wait_until
from .config import update_config
from .http import send_http_request
from .network import UPLINK_IP
from .operator import Operator
from .process import Process
from .sandbox import AnyProcess, Sandbox

REPOSITORY = Path(__file__).resolve().parents[3]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
QLEASE = Path(os.environ.get("QLEASE_PROGRAM", TARGET_DIRECTORY / "release/qlease")).resolve()
REPLICA_COUNT = 7


class Server(Process):
    """A replica or a gateway, whose files are in `directory`."""

    ROLE: str

    def __init__(
        self,
        log_file: Path,
        program: Path,
        directory: Path,
        port: int,
        monitoring_port: int,
        ip: str = "127.0.0.1",
    ) -> None:
        self.directory, self.port, self.monitoring_port = directory, port, monitoring_port
        self.address = f"{ip}:{port}"
        self.config_file = directory / f"{self.ROLE}.toml"
        super().__init__(log_file, [program, self.ROLE, "--config", self.config_file])

    def read_endpoint(self, path: str) -> tuple[int, str]:
        with self.network.enter_namespace():
            return send_http_request(f"http://127.0.0.1:{self.monitoring_port}/{path}")

    def read_metric(self, name: str) -> float | None:
        """Returns the sample `name`, which includes its labels, or None if it is absent."""
        match = re.search(rf"(?m)^{re.escape(name)} (\S+)", self.read_endpoint("metrics")[1])
        return float(match[1]) if match else None

    def is_ready(self) -> bool:
        return self.read_endpoint("readyz")[0] == 200

    def wait_for_readiness(self, timeout_s: float = 90) -> None:
        wait_until(self.is_ready, f"{self.log_file.stem} is ready", timeout_s)


class Replica(Server):
    ROLE = "replica"


class Gateway(Server):
    ROLE = "gateway"


class Cluster(Operator):
    """A cluster in `directory`. Its commands run as the administrator `admin`.

    The constructor only writes files, so a test can edit them or set a process's environment
    before `start_cluster`. Replica N listens on `first_port` + N, and gateway N on
    `first_port` + 100 + N. Each monitoring port is 10 higher.
    """

    ip = "127.0.0.1"

    def __init__(
        self,
        sandbox: Sandbox,
        name: str = "cluster",
        first_port: int = 7400,
        program: Path = QLEASE,
        init_options: Iterable[str] = (),
        adds_administrator: bool = True,
        suite: str | None = None,
    ) -> None:
        self.keygen_options = [f"--suite={suite}"] if suite else []
        self.name, self.first_port, self.directory = name, first_port, sandbox.directory / name
        super().__init__(sandbox, program, self.directory / "admin/operator.toml")
        self.agent_program = program.with_name(program.name.replace("qlease", "qlease-agent"))
        self.trust_bundle_file = self.directory / "trust-bundle.toml"
        self.gateways: list[Gateway] = []
        self.gateway_addresses: dict[str, list[str]] = {}
        self.create_operator("admin")
        self.replicas = [self.create_replica(index) for index in range(REPLICA_COUNT)]
        self.run_qlease(
            "init cluster --replica",
            *(replica.directory / "replica.pub" for replica in self.replicas),
            *[f"--admin=admin={self.directory}/admin/operator.pub"] * adds_administrator,
            f"--out-dir={self.directory}",
            *init_options,
        )
        for replica in self.replicas:
            self.initialize_replica(replica)

    def list_replica_addresses(self, host: str = "") -> list[str]:
        return [f"{host or self.ip}:{self.first_port + index}" for index in range(REPLICA_COUNT)]

    def add_process(self, process: AnyProcess) -> AnyProcess:
        return self.sandbox.add_process(process)

    def get_log_file(self, process_name: str) -> Path:
        return self.sandbox.directory / f"{self.name}-{process_name}.log"

    def create_operator(self, name: str) -> Operator:
        """Writes a key and a configuration, without registering the key."""
        config_file = self.directory / name / "operator.toml"
        self.run_qlease("keygen operator --out-dir", config_file.parent)
        update_config(
            config_file,
            replica_addresses=self.list_replica_addresses(),
            trust_bundle_file=str(self.trust_bundle_file),
            key_file="operator.key",
            gateways=self.gateway_addresses or None,
        )
        return Operator(self.sandbox, self.program, config_file)

    def add_operator(self, name: str, *options: str, role: str = "administrator") -> Operator:
        operator = self.create_operator(name)
        key_file = operator.config_file.with_name("operator.pub")
        self.submit_change("operator add", name, "--public-key", key_file, "--role", role, *options)
        return operator

    def create_replica(self, index: int, name: str | None = None) -> Replica:
        """Writes new keys and a configuration for the replica `index`."""
        name, port = name or f"replica-{index}", self.first_port + index
        replica = Replica(
            self.get_log_file(name), self.program, self.directory / name, port, port + 10
        )
        self.run_qlease("keygen replica --out-dir", replica.directory, *self.keygen_options)
        update_config(
            replica.config_file,
            id=index,
            listen_address=f"0.0.0.0:{port}",
            monitoring_address=f"127.0.0.1:{replica.monitoring_port}",
            replica_addresses=self.list_replica_addresses(),
            data_directory="data",
            trust_bundle_file=str(self.trust_bundle_file),
            identity_key_file="identity.key",
            attestation_key_file="attestation.key",
        )
        return self.add_process(replica)

    def initialize_replica(self, replica: Replica) -> None:
        genesis_file = self.directory / "genesis.bin"
        self.run_qlease("init replica --config", replica.config_file, "--genesis", genesis_file)

    def start_replicas(self) -> None:
        """Starts those that are not running, and waits until all are ready."""
        for replica in self.replicas:
            if not replica.is_running():
                replica.start_process()
        for replica in self.replicas:
            replica.wait_for_readiness()

    def start_cluster(self) -> None:
        self.start_replicas()
        self.create_site(self.default_site)

    def rotate_keys(self, count: int, option: str = "") -> None:
        """A rotation is refused until the replicas have registered their next keys."""
        command = f"cluster rotate-keys {option}".strip()
        for _ in range(count):
            wait_until(lambda: not self.submit_change(command, check=False).returncode, command, 90)

    def replace_replica(self, index: int) -> Replica:
        """Gives the replica `index` new keys, and returns its successor, which is not running."""
        successor = self.create_replica(index, self.sandbox.create_name("successor"))
        key_file = successor.directory / "replica.pub"
        self.submit_change("cluster replace-replica", index, "--public-key", key_file)
        return successor

    def swap_replica(self, index: int) -> None:
        """Replaces the replica `index` with one with new keys, and waits until it is ready."""
        successor = self.replace_replica(index)
        self.run_qlease("cluster export-bundle --out", successor.directory / "trust-bundle.toml")
        update_config(successor.config_file, trust_bundle_file="trust-bundle.toml")
        self.replicas[index].stop_process()
        self.replicas[index] = successor
        self.start_replicas()

    def create_site(self, site: str, zones: str = "dock,aisle") -> None:
        self.submit_change("site create", site, "--zone", zones)

    def create_gateways(self, count: int, site: str = "") -> list[Gateway]:
        """Registers keys and writes configurations, also the administrator's `gateways`."""
        gateways, site = [], site or self.default_site
        for index in range(len(self.gateways), len(self.gateways) + count):
            assert index < 10, f"gateway {index} would listen on a monitoring port"
            name, port = f"{site}-{index}", self.first_port + 100 + index
            log_file, directory = self.get_log_file(name), self.directory / name
            gateway = Gateway(log_file, self.program, directory, port, port + 10, self.ip)
            self.run_qlease(
                f"keygen gateway --site {site} --name {name} --out-dir", gateway.directory
            )
            update_config(
                gateway.config_file,
                site=site,
                listen_address=gateway.address,
                monitoring_address=f"127.0.0.1:{gateway.monitoring_port}",
                replica_addresses=self.list_replica_addresses(UPLINK_IP),
                trust_bundle_file=str(self.trust_bundle_file),
                key_file="gateway.key",
            )
            gateways.append(self.add_process(gateway))
            self.gateway_addresses.setdefault(site, []).append(gateway.address)
        self.gateways += gateways
        self.submit_change("gateway-key add", *(g.directory / "gateway.pub" for g in gateways))
        update_config(self.config_file, gateways=self.gateway_addresses)
        return gateways

    def start_gateways(self, count: int = 2, site: str = "") -> list[Gateway]:
        """Starts `count` new gateways, and publishes all that `site` has."""
        site = site or self.default_site
        gateways = self.create_gateways(count, site)
        for gateway in gateways:
            gateway.start_process()
        self.submit_change("site set-gateways", site, *self.gateway_addresses[site])
        for gateway in gateways:
            gateway.wait_for_readiness()
        return gateways

    def create_agent(self, robot_id: str) -> Agent:
        """Returns an agent without files, for `agent init` or `agent join` to fill."""
        directory = self.directory / robot_id
        agent = Agent(self.get_log_file(robot_id), self.agent_program, directory, robot_id)
        return self.add_process(agent)

    def enrol_agents(
        self, *robot_ids: str, site: str = "", zones: str = "dock", options: Iterable[str] = ()
    ) -> list[Agent]:
        """Runs `agent init` with `options` for each robot, and enrols all in one decision."""
        site = site or self.default_site
        agents, rows = list(map(self.create_agent, robot_ids)), ["id,site,zones,key_hash\n"]
        for agent in agents:
            record = self.read_json(
                "agent init", agent.robot_id, "--dir", agent.directory, "--site", site, *options
            )
            rows.append(f"{agent.robot_id},{site},{zones},{record['key_hash']}\n")
        csv_file = self.directory / "agents.csv"
        csv_file.write_text("".join(rows))
        self.submit_change("robot import", csv_file)
        return agents

    def start_agents(
        self, *robot_ids: str, site: str = "", options: Iterable[str] = ()
    ) -> list[Agent]:
        """Enrols and starts agents, and waits for their leases."""
        agents = self.enrol_agents(*robot_ids, site=site, options=options)
        for agent in agents:
            agent.start_process()
        for agent in agents:
            agent.wait_for_lease()
        return agents
