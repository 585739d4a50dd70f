"""Linux namespaces of the calling thread. New threads, sockets and processes inherit them."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from typing import Self

CLONE_FS = 0x200
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name: str, *arguments: int) -> None:
    if getattr(LIBC, name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}: {os.strerror(error_number)}; use testing/system/run")


class Namespace:
    """Keeps a namespace alive until it is garbage collected."""

    PROC_NAME: str
    CLONE_FLAG: int

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"

    def __del__(self) -> None:
        os.close(self.descriptor)

    @classmethod
    def get_current(cls) -> Self:
        return cls(os.open(f"/proc/thread-self/ns/{cls.PROC_NAME}", os.O_RDONLY))

    @classmethod
    def create_namespace(cls) -> Self:
        previous = cls.get_current()
        call_libc("unshare", cls.CLONE_FLAG)
        namespace = cls.get_current()
        previous.move_thread()
        return namespace

    @contextmanager
    def enter_namespace(self) -> Iterator[None]:
        previous = self.get_current()
        # setns needs privileges even for the current namespace.
        if os.path.sameopenfile(previous.descriptor, self.descriptor):
            yield
            return
        self.move_thread()
        try:
            yield
        finally:
            previous.move_thread()

    def move_thread(self) -> None:
        call_libc("setns", self.descriptor, self.CLONE_FLAG)


class NetworkNamespace(Namespace):
    PROC_NAME, CLONE_FLAG = "net", 0x4000_0000


class MountNamespace(Namespace):
    PROC_NAME, CLONE_FLAG = "mnt", 0x2_0000

    def move_thread(self) -> None:
        # setns requires an unshared working directory, and resets it to the root.
        call_libc("unshare", CLONE_FS)
        with chdir("."):
            super().move_thread()
