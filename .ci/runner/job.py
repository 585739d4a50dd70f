"""A command of the CI queue, and the cores that it needs."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import Enum, auto


class Kind(Enum):
    BUILD = auto()
    """Starts as soon as it can, on all cores."""
    COMPUTE = auto()
    """Does not depend on real time, so it runs beside the builds at a lower priority."""
    EXCLUSIVE = auto()
    """Has real-time limits. It starts after all builds, on cores that run nothing else."""
    SHARED = auto()
    """Mostly waits. It starts after all builds, on cores that it shares with its kind."""


@dataclass(frozen=True)
class Job:
    name: str
    """STEP or STEP/TEST."""
    command: str
    """A Bash command, which starts in the repository's root."""
    kind: Kind
    needs: tuple[str, ...] = ()
    """The builds whose outputs it reads."""
    core_count: int = 1
    """The cores of a COMPUTE or EXCLUSIVE job."""
    needs_network: bool = False
    """Builds have the machine's network too. Other jobs have only a private loopback interface."""


@dataclass(frozen=True)
class JobSource:
    """A step whose jobs can be listed only after the builds `needs`."""

    name: str
    list_jobs: Callable[[], Iterable[Job]]
    needs: tuple[str, ...]


@dataclass(frozen=True)
class Usage:
    wall_s: float
    cpu_s: float
