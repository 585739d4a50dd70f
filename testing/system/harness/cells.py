"""Cells, each in a network of its own. The test's network is the WAN that connects them."""

import shutil
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from threading import Lock

from .clock import OffsetClock
from .cluster import QLEASE, Cluster, Gateway
from .config import update_config
from .namespace import NetworkNamespace
from .operator import Operator
from .process import run_command
from .sandbox import AnyProcess, Sandbox


class Cell(Cluster):
    """A cluster whose default site has the cell's name.

    Its servers, agents and commands run on site, with a configuration of only this cell and a copy
    of the administrator's key. To carry a stopped robot elsewhere, set its agent's `network`.
    """

    def __init__(self, cells: "Cells", name: str, subnet: int) -> None:
        self.cells, self.default_site, self.ip = cells, name, f"10.1.{subnet}.2"
        self.clock_environment: dict[str, str] = {}
        network, device = NetworkNamespace.create_namespace(), f"cell-{subnet}"
        run_command(f"ip link add name {device} up type veth peer name wan netns", network.path)
        run_command(f"ip address add 10.1.{subnet}.1/24 dev {device}")
        shutil.copytree(cells.config_file.parent, cells.sandbox.directory / name / "admin")
        with network.enter_namespace():
            run_command("ip link set lo up mtu 1500 gso_max_segs 1")
            run_command(f"ip address add {self.ip}/24 dev wan")
            run_command("ip link set wan up")
            run_command(f"ip route add default via 10.1.{subnet}.1")
            super().__init__(cells.sandbox, name)

    def add_process(self, process: AnyProcess) -> AnyProcess:
        process.network = self.network
        process.environment |= self.clock_environment
        return super().add_process(process)

    def create_operator(self, name: str) -> Operator:
        with self.network.enter_namespace():
            return super().create_operator(name)

    def create_gateways(self, count: int, site: str = "") -> list[Gateway]:
        gateways = super().create_gateways(count, site)
        self.cells.write_config()
        return gateways

    def set_clock(self, clock: OffsetClock) -> None:
        """Gives `clock` to everything on site. Call it before the cell starts."""
        self.clock_environment = clock.environment
        self.environment |= clock.environment
        for replica in self.replicas:
            replica.environment |= clock.environment

    def make_byzantine(self, indexes: Iterable[int], behaviours: str) -> None:
        """Makes replicas misbehave from their next start on."""
        program = self.program.with_name("qlease-chaos")
        for replica in (self.replicas[index] for index in indexes):
            replica.command = [program, *replica.command[1:], f"--behaviours={behaviours}"]

    def cut_wan(self) -> None:
        """Silently drops every packet to and from the cell."""
        chains = (
            f"chain {hook} {{ type filter hook {hook} priority 0; {match} wan drop; }};"
            for hook, match in (("input", "iif"), ("output", "oif"))
        )
        with self.network.enter_namespace():
            run_command("nft", f"table inet wan {{ {' '.join(chains)} }}")

    def restore_wan(self) -> None:
        with self.network.enter_namespace():
            run_command("nft delete table inet wan")


class Cells(Operator):
    """The administrator `admin` of all cells, outside each of them. `cells[NAME]` is a `Cell`.

    The constructor only writes files, so a test can edit them before `start_cells`.
    """

    def __init__(self, sandbox: Sandbox, names: Iterable[str] = ("north", "south")) -> None:
        super().__init__(sandbox, QLEASE, sandbox.directory / "admin/operator.toml")
        self.run_qlease("keygen operator --out-dir", self.config_file.parent)
        run_command("sysctl -w net.ipv4.ip_forward=1")
        self.by_name = {name: Cell(self, name, subnet) for subnet, name in enumerate(names)}
        self.config_lock = Lock()
        self.write_config()

    def __getitem__(self, name: str) -> Cell:
        return self.by_name[name]

    def write_config(self) -> None:
        with self.config_lock:
            tables = {
                name: {
                    "replica_addresses": cell.list_replica_addresses(),
                    "trust_bundle_file": str(cell.trust_bundle_file),
                    "gateways": dict(cell.gateway_addresses),
                }
                for name, cell in self.by_name.items()
            }
            update_config(self.config_file, key_file="operator.key", cells=tables)

    def start_cells(self, gateway_count: int = 2) -> None:
        """Starts each cell's replicas, creates its site, and publishes its gateways."""

        def start_cell(cell: Cell) -> None:
            cell.start_cluster()
            if gateway_count:
                cell.start_gateways(gateway_count)

        with ThreadPoolExecutor() as executor:
            list(executor.map(start_cell, self.by_name.values()))
