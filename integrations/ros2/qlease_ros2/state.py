"""Keeps the input limits across restarts, because a source may publish only on a change."""

import contextlib
import errno
import json
import logging
import math
import os
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

FORMAT_VERSION = 1

# Stored for a publisher that has lifted its limit, because JSON has no infinity.
LIFTED_LIMIT = sys.float_info.max

WRITE_RETRY_INTERVAL_S = 1.0

# How long an ending adapter waits for its last write.
FINAL_WRITE_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


class InputLimits:
    """The last limit of each input topic in m/s. A topic without a limit has no entry.

    The key "TOPIC" has the topic's newest limit, and "TOPIC GUID" that of one of its publishers.
    """

    def __init__(self, topics: Sequence[str], path: Path | None) -> None:
        """Raise OSError or ValueError if `path` is unreadable, misconfigured or malformed."""
        self.topics = topics
        stored = recover_limits(path) if path is not None and path.exists() else {}
        # Replaced and never modified, because the writer thread reads it.
        self._limits = {key: limit for key, limit in stored.items() if get_topic(key) in topics}
        self._has_changed = threading.Event()
        self._is_closing = False
        # The previous run may not have stored its last limits either.
        self.may_be_outdated = path is not None and not check_writable(path, self._limits)
        self._writer: threading.Thread | None = None
        if path is not None:
            self._writer = threading.Thread(
                target=self._write_changes, args=(path, self._limits), daemon=True
            )
            self._writer.start()

    def close(self) -> None:
        """Wait until the last limits are stored, for at most FINAL_WRITE_TIMEOUT_S."""
        self._is_closing = True
        self._has_changed.set()
        if self._writer is not None:
            self._writer.join(FINAL_WRITE_TIMEOUT_S)

    def get_minimum(self) -> float:
        return min(map(decode_stored_limit, self._limits.values()), default=math.inf)

    def get_newest_limit(self, topic: str) -> float:
        return self._limits.get(topic, math.inf)

    def get_publisher_limits(self, topic: str) -> dict[str, float]:
        """Return the limits of the publishers of `topic` by GUID."""
        return {
            key.removeprefix(f"{topic} "): decode_stored_limit(limit)
            for key, limit in self._limits.items()
            if key.startswith(f"{topic} ")
        }

    def set_limit(
        self, topic: str, limit: float, limits_by_guid: Mapping[str, float] | None = None
    ) -> None:
        """Apply `limit` at once. A background thread stores it, so a slow disk delays no check."""
        limits = {key: value for key, value in self._limits.items() if get_topic(key) != topic}
        limits[topic] = limit
        for guid, value in (limits_by_guid or {}).items():
            limits[f"{topic} {guid}"] = min(value, LIFTED_LIMIT)
        limits = {key: value for key, value in limits.items() if value < math.inf}
        if limits != self._limits:
            self._limits = limits
            self._has_changed.set()

    def _write_changes(self, path: Path, stored: dict[str, float]) -> None:
        logged_error = None
        while not (self._is_closing and stored is self._limits):
            if stored is self._limits:
                self._has_changed.wait()
                self._has_changed.clear()
                continue
            try:
                write_limits(path, limits := self._limits)
                stored, logged_error = limits, None
            except OSError as error:
                if str(error) != logged_error:
                    logged_error = str(error)
                    logger.error("a restart would lose the input limits: %s; retrying", error)
                time.sleep(WRITE_RETRY_INTERVAL_S)


def decode_stored_limit(limit: float) -> float:
    return math.inf if limit == LIFTED_LIMIT else limit


def get_topic(key: str) -> str:
    return key.partition(" ")[0]


def get_temporary_path(path: Path) -> Path:
    return Path(f"{path}.tmp")


def recover_limits(path: Path) -> dict[str, float]:
    """Return the limits in `path`, lowered by those of a write that a kill interrupted."""
    limits = read_limits(path)
    with contextlib.suppress(OSError, ValueError):
        for topic, limit in read_limits(get_temporary_path(path)).items():
            limits[topic] = min(limit, limits.get(topic, math.inf))
    return limits


def check_writable(path: Path, limits: dict[str, float]) -> bool:
    """Return False for a full or failed disk, and raise OSError for a wrong `path`."""
    try:
        write_limits(path, limits)
    except OSError as error:
        is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
        has_failed = error.errno in (errno.EROFS, errno.EIO) and path.exists()
        if not (is_full or has_failed):
            raise
        logger.error("a restart would lose changes of the input limits: %s", error)
        return False
    return True


def write_limits(path: Path, limits: dict[str, float]) -> None:
    temporary_path = get_temporary_path(path)
    with temporary_path.open("w") as file:
        json.dump({"format_version": FORMAT_VERSION, "limits": limits}, file)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


def read_limits(path: Path) -> dict[str, float]:
    match json.loads(path.read_bytes()):
        case {"format_version": version, "limits": dict(limits)} if version == FORMAT_VERSION:
            if all(isinstance(limit, float) and limit > 0 for limit in limits.values()):
                return limits
    raise ValueError(f"expected format_version {FORMAT_VERSION} and limits above 0")
