"""The C library, through ctypes."""

import ctypes

from .agent import Agent
from .cluster import QLEASE


class Surroundings(ctypes.Structure):
    _fields_ = (
        ("speed_limit_m_s", ctypes.c_double),
        ("valid_until_us", ctypes.c_uint64),
        ("untrusted_count", ctypes.c_size_t),
        ("reason", ctypes.c_char_p),
    )


class LibraryClient:
    """A client of `agent`. Methods that return an integer return the library's status."""

    def __init__(self, agent: Agent) -> None:
        self.library = ctypes.CDLL(str(QLEASE.with_name("libqlease_c.so")))
        self.library.qlease_get_last_error.restype = ctypes.c_char_p
        self.handle = ctypes.c_void_p()
        path = bytes(agent.socket_path)
        assert self.library.qlease_connect_client(path, ctypes.byref(self.handle)) == 0

    def get_speed_limit(self, neighbour_id: str) -> float:
        result, neighbours = Surroundings(), (ctypes.c_char_p * 1)(neighbour_id.encode())
        counts = ctypes.c_size_t(1), ctypes.c_size_t(0)
        self.library.qlease_check_surroundings(
            self.handle, b"dock", neighbours, counts[0], None, counts[1], None, ctypes.byref(result)
        )
        return float(result.speed_limit_m_s)

    def begin_contact(self, robot_id: str) -> int:
        return int(self.library.qlease_begin_contact(self.handle, robot_id.encode(), None))

    def end_contact(self, robot_id: str) -> int:
        return int(self.library.qlease_end_contact(self.handle, robot_id.encode()))

    def free_client(self) -> None:
        self.library.qlease_free_client(self.handle)
