"""Keeps the input limits across restarts, because a source may publish only on a change."""

import json
import logging
import math
import os
from collections.abc import Sequence
from pathlib import Path

FORMAT_VERSION = 1

logger = logging.getLogger(__name__)


class InputLimits:
    """The last limit of each input topic in m/s. A topic without a limit has no entry."""

    def __init__(self, topics: Sequence[str], path: Path | None) -> None:
        """Raise OSError or ValueError if `path` is unreadable, unwritable or malformed."""
        self.topics = topics
        self._path = path
        stored = read_limits(path) if path is not None and path.exists() else {}
        self._limits = {topic: limit for topic, limit in stored.items() if topic in topics}
        self._write_limits()

    def get_minimum(self) -> float:
        return min(self._limits.values(), default=math.inf)

    def set_limit(self, topic: str, limit: float) -> None:
        previous = self._limits.pop(topic, math.inf)
        if limit < math.inf:
            self._limits[topic] = limit
        if limit != previous:
            try:
                self._write_limits()
            except OSError as error:
                logger.error("a restart would lose the limit of %s: %s", topic, error)

    def _write_limits(self) -> None:
        if self._path is None:
            return
        temporary_path = Path(f"{self._path}.tmp")
        with temporary_path.open("w") as file:
            json.dump({"format_version": FORMAT_VERSION, "limits": self._limits}, file)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self._path)
        directory_descriptor = os.open(self._path.parent, os.O_RDONLY)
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
