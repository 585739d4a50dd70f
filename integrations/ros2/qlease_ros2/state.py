"""Remembers which publishers of the limit inputs a run has seen, from their discovery on.

The file is rewritten in place. A failed or interrupted write therefore leaves it incomplete rather
than outdated, and an incomplete file stands for every publisher.
"""

import errno
import json
import logging
import os
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

FORMAT_VERSION = 2
FILE_PREFIX = b'{"format_version":'

# Stands for a publisher whose GUID is unknown.
ANY_GUID = ""

# The errors of a full or failed disk, as opposed to those of a wrong path.
DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO)

WRITE_RETRY_INTERVAL_S = 1.0

# How long an ending adapter waits for its last write.
FINAL_WRITE_TIMEOUT_S = 10.0

Guids = dict[str, list[str]]

logger = logging.getLogger(__name__)


class SourceFile:
    """Writes in a background thread, so that a slow disk delays no check."""

    def __init__(self, path: Path | None) -> None:
        """Raise OSError or ValueError if `path` is misconfigured or holds another file."""
        self._stored = read_guids(path) if path and path.exists() else {}
        self._guids: Guids | None = None
        self._has_changed = threading.Event()
        self._is_closing = False
        self._writer = threading.Thread(target=self._write_changes, args=(path,), daemon=True)
        if path is None:
            return
        try:
            if self._stored is not None:
                write_guids(path, self._stored)
        except OSError as error:
            if error.errno not in DISK_ERRORS:
                raise
            # The previous run may not have been able to write either.
            self._stored = None
        self._writer.start()

    def list_stored_guids(self, topic: str) -> list[str]:
        if self._stored is None:
            return [ANY_GUID]
        return self._stored.get(topic.lstrip("/"), [])

    def store_guids(self, guids_by_topic: Mapping[str, Sequence[str]]) -> None:
        # The publishers that ANY_GUID stood for are known once they are discovered.
        guids = {
            topic.lstrip("/"): [guid for guid in guids if guid != ANY_GUID] or list(guids)
            for topic, guids in guids_by_topic.items()
        }
        if guids != self._guids:
            self._guids = guids
            self._has_changed.set()

    def close(self) -> None:
        """Wait until the last GUIDs are stored, for at most FINAL_WRITE_TIMEOUT_S."""
        self._is_closing = True
        self._has_changed.set()
        if self._writer.is_alive():
            self._writer.join(FINAL_WRITE_TIMEOUT_S)

    def _write_changes(self, path: Path) -> None:
        written, logged_error = None, None
        while not (self._is_closing and written is self._guids):
            if (guids := self._guids) is None or guids is written:
                self._has_changed.wait()
                self._has_changed.clear()
                continue
            try:
                write_guids(path, guids)
                written, logged_error = guids, None
            except OSError as error:
                if str(error) != logged_error:
                    logged_error = str(error)
                    logger.error("cannot write --state-file: %s; retrying", error)
                time.sleep(WRITE_RETRY_INTERVAL_S)


def write_guids(path: Path, guids: Guids) -> None:
    with path.open("w") as file:
        json.dump({"format_version": FORMAT_VERSION, "publishers": guids}, file)
        file.flush()
        os.fsync(file.fileno())


def read_guids(path: Path) -> Guids | None:
    """Return None for a file whose last write did not complete."""
    content = path.read_bytes()
    try:
        document = json.loads(content)
    except ValueError:
        if FILE_PREFIX.startswith(content.rstrip(b"\0")[: len(FILE_PREFIX)]):
            return None
        raise
    match document:
        case {"format_version": 2, "publishers": dict(guids)} if all(
            isinstance(items, list) and all(isinstance(item, str) for item in items)
            for items in guids.values()
        ):
            return guids
        case {"format_version": 1, "limits": dict(limits)}:
            # Each key is "TOPIC" or "TOPIC GUID".
            keys = [key.lstrip("/").partition(" ") for key in limits]
            return {
                topic: [guid for name, _, guid in keys if name == topic and guid] or [ANY_GUID]
                for topic, _, _ in keys
            }
    raise ValueError(f"expected a file of qlease-ros2 with format_version 1 or {FORMAT_VERSION}")
