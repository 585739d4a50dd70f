"""The isolation of one test."""

import itertools
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, chdir, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from .namespace import MountNamespace, NetworkNamespace
from .process import Process, run_command

AnyProcess = TypeVar("AnyProcess", bound=Process)


class Sandbox(ExitStack):
    """A directory, a network with only loopback, a mount table, and processes that end on exit."""

    def __init__(self, should_keep_files: bool = False) -> None:
        super().__init__()
        self.directory = Path(tempfile.mkdtemp(prefix="qlease-"))
        if should_keep_files:
            print(f"files are in {self.directory}")
        else:
            self.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.processes: list[Process] = []
        self.name_counter = itertools.count()
        self.network = NetworkNamespace.create_namespace()
        self.mounts = MountNamespace.create_namespace()
        self.enter_context(self.scope_processes())
        with self.enter_namespaces():
            run_command("mount --make-rprivate /")
            # With packets of an Ethernet's size, rate limits and losses behave as on a real link.
            run_command("ip link set lo up mtu 1500 gso_max_segs 1")

    @contextmanager
    def enter_namespaces(self) -> Iterator[None]:
        with self.network.enter_namespace(), self.mounts.enter_namespace(), chdir(self.directory):
            yield

    @contextmanager
    def scope_processes(self) -> Iterator[None]:
        """Kills the processes that are added within the block, at its end."""
        process_count = len(self.processes)
        try:
            yield
        finally:
            while len(self.processes) > process_count:
                self.processes.pop().kill_process()

    def create_name(self, prefix: str) -> str:
        """Returns a name that is unique in this sandbox, such as a robot ID."""
        return f"{prefix}-{next(self.name_counter):04}"

    def add_process(self, process: AnyProcess) -> AnyProcess:
        self.processes.append(process)
        return process

    def start_process(self, name: str, *command: object, **environment: str) -> Process:
        process = self.add_process(Process(self.directory / f"{name}.log", command))
        process.environment |= environment
        process.start_process()
        return process

    def mount_small_disk(self, directory: Path, size_kib: int = 256) -> None:
        """Moves the contents of `directory` to a file system of `size_kib`."""
        directory.mkdir(parents=True, exist_ok=True)
        copy = shutil.copytree(directory, self.directory / self.create_name("disk"))
        run_command(f"mount -t tmpfs -o size={size_kib}k,mode=700 tmpfs", directory)
        shutil.copytree(copy, directory, dirs_exist_ok=True)

    @staticmethod
    def fill_disk(directory: Path) -> Path:
        """Fills the disk from `mount_small_disk`, and returns the file whose removal frees it."""
        assert os.path.ismount(directory), f"{directory} is not a mount point"
        filler_file = directory / "filler"
        with suppress(OSError), filler_file.open("ab", buffering=0) as filler:
            while filler.write(bytes(4096)):
                pass
        return filler_file

    @staticmethod
    def mount_read_only(directory: Path) -> None:
        run_command("mount --bind -o ro", directory, directory)

    def set_host_names(self, ip_by_name: dict[str, str]) -> None:
        """Replaces /etc/hosts within the sandbox."""
        hosts_file = self.directory / "hosts"
        is_mounted = hosts_file.exists()
        entries = {"localhost": "127.0.0.1", **ip_by_name}
        hosts_file.write_text("".join(f"{ip} {name}\n" for name, ip in entries.items()))
        if not is_mounted:
            run_command("mount --bind", hosts_file, "/etc/hosts")
