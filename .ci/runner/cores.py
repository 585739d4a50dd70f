"""Reserves cores for jobs."""

from dataclasses import dataclass

from job import Job, Kind, Usage

CORE_CAPACITY = 1000
SHARED_GROUP_SIZE = 8
# A shared job reserves a multiple of its mean load, for its bursts.
SHARED_LOAD_FACTOR = 1.5
SHARED_LOAD_MIN = 0.5


@dataclass(frozen=True)
class Reservation:
    cores: list[int]
    share: int
    """The part of each core's CORE_CAPACITY."""


def compute_load(job: Job, usage: Usage) -> float:
    """Returns the number of cores that `job` reserves."""
    if job.kind is Kind.SHARED:
        return max(SHARED_LOAD_MIN, SHARED_LOAD_FACTOR * usage.cpu_s / usage.wall_s)
    return 0 if job.kind is Kind.BUILD else job.core_count


class CorePool:
    def __init__(self, cores: set[int]) -> None:
        self.free_shares = dict.fromkeys(sorted(cores), CORE_CAPACITY)

    def reserve_cores(self, job: Job, usage: Usage) -> Reservation | None:
        """Returns None if too few cores are free. No job needs more cores than the pool has."""
        widths = {Kind.BUILD: len(self.free_shares), Kind.SHARED: SHARED_GROUP_SIZE}
        width = min(widths.get(job.kind, job.core_count), len(self.free_shares))
        share = min(round(CORE_CAPACITY * compute_load(job, usage) / width), CORE_CAPACITY)
        # The fullest cores come first, which keeps whole cores free for other kinds of job.
        fitting_cores = [core for core, free in self.free_shares.items() if free >= share]
        cores = sorted(fitting_cores, key=self.free_shares.__getitem__)[:width]
        if len(cores) < width:
            return None
        for core in cores:
            self.free_shares[core] -= share
        return Reservation(sorted(cores), share)

    def release_cores(self, reservation: Reservation) -> None:
        for core in reservation.cores:
            self.free_shares[core] += reservation.share
