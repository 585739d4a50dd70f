"""Hosts that run chronyd on virtual clocks. No process may adjust this machine's clock."""

import ctypes
import math
import shutil
from pathlib import Path

from .cluster import REPOSITORY, TARGET_DIRECTORY
from .process import Process, run_command
from .sandbox import Sandbox

NETWORK = "10.2.0"
HOST_COUNT = 32
CHRONY_DIRECTORY = TARGET_DIRECTORY / "chrony/usr/sbin"
BOOT_SCRIPT = REPOSITORY / "deploy/scripts/set-clock"


class Clock(ctypes.Structure):
    """`offset_s` is from true time, `error_ppm` the oscillator's, and `stepped_s` a total."""

    _fields_ = (
        *(
            (name, ctypes.c_double)
            for name in ("offset_s", "error_ppm", "adjustment_ppm", "stepped_s")
        ),
        *((name, ctypes.c_long) for name in ("tick_us", "frequency", "is_outside")),
    )


class World(ctypes.Structure):
    _fields_ = (
        ("now_s", ctypes.c_double),
        ("is_cut", ctypes.c_long),
        ("clocks", Clock * HOST_COUNT),
        ("deadlines_s", ctypes.c_double * (2 * HOST_COUNT)),
    )


class VirtualTime:
    """Host N, from 1, has the address NETWORK.N and the clock `world.clocks[N]`."""

    def __init__(self, sandbox: Sandbox) -> None:
        assert CHRONY_DIRECTORY.exists(), "run .ci/extract-package chrony"
        self.sandbox = sandbox
        self.library_file, self.world_file = (sandbox.directory / n for n in ("time.so", "world"))
        source_file = Path(__file__).with_suffix(".c")
        run_command("cc -O2 -shared -fPIC -o", self.library_file, source_file, "-lm")
        run_command(f"ip address add {NETWORK}.0/24 dev lo")
        self.world_file.write_bytes(bytes(1 << 16))
        self.library = ctypes.CDLL(str(self.library_file))
        self.library.open_world(bytes(self.world_file))
        self.world = ctypes.POINTER(World).in_dll(self.library, "world").contents
        self.world.deadlines_s[:] = [math.nan] * (2 * HOST_COUNT)
        self.processes: dict[int, Process] = {}

    def configure_host(self, host: int, source_directory: Path) -> None:
        """Copies the files for /etc/chrony, with the host's own address and directory."""
        directory = Path(shutil.copytree(source_directory, self.get_directory(host)))
        for file in directory.iterdir():
            addresses = f"bindaddress {NETWORK}.{host}\nbindacqaddress {NETWORK}.{host}\n"
            settings = f"user root\ncmdport 0\nbindcmdaddress /\npidfile {file}.pid\n"
            text = file.read_text().replace("/var/lib/chrony", str(directory))
            file.write_text(text + addresses + settings)

    def get_directory(self, host: int) -> Path:
        return self.sandbox.directory / f"host-{host}"

    def boot_host(self, host: int) -> None:
        """Does what the systemd units do."""
        directory = self.get_directory(host)
        for file in directory.glob("*.pid"):
            file.unlink()
        script = f"exec chronyd -4 -d -f {directory}/chrony.conf"
        if (directory / "qlease-time.conf").exists():
            script = f"{BOOT_SCRIPT} {directory}; touch {directory}/booted.pid; {script}"
        self.start_script(2 * host, script)

    def shut_down_host(self, host: int) -> None:
        for slot in 2 * host, 2 * host + 1:
            if process := self.processes.pop(slot, None):
                process.kill_process()
                self.world.deadlines_s[slot] = math.nan
        clock = self.world.clocks[host]
        clock.adjustment_ppm = clock.tick_us = clock.frequency = 0

    def advance_time(self, duration_s: float) -> None:
        """Also starts the time server of each host whose boot script has ended."""
        end_s = self.world.now_s + duration_s
        while self.world.now_s < end_s:
            booting_hosts = [host for host in range(HOST_COUNT) if self.is_booting(host)]
            next_s = min(end_s, self.world.now_s + 1) if booting_hosts else end_s
            self.library.sleep_until(ctypes.c_double(next_s))
            for host in booting_hosts:
                directory = self.get_directory(host)
                if (directory / "booted.pid").exists():
                    script = f"exec chronyd -4 -d -x -f {directory}/qlease-time.conf"
                    self.start_script(2 * host + 1, script)

    def is_booting(self, host: int) -> bool:
        if 2 * host not in self.processes or 2 * host + 1 in self.processes:
            return False
        return (self.get_directory(host) / "qlease-time.conf").exists()

    def start_script(self, slot: int, script: str) -> None:
        self.world.deadlines_s[slot] = self.world.now_s
        self.processes[slot] = self.sandbox.start_process(
            f"host-{slot // 2}-{slot % 2}",
            *("setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time"),
            *("env", f"LD_PRELOAD={self.library_file}", "sh", "-c", script),
            PATH=f"{CHRONY_DIRECTORY}:/usr/bin:/bin",
            VIRTUAL_TIME_FILE=str(self.world_file),
            VIRTUAL_TIME_SLOT=str(slot),
        )
