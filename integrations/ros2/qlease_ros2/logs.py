"""Writes the log in a background thread, so that a blocked standard error delays no limit."""

import logging
from contextlib import suppress
from logging.handlers import QueueHandler, QueueListener
from queue import Full, Queue

# Further records are dropped while standard error is blocked.
QUEUE_LENGTH_MAX = 1024


class DroppingQueueHandler(QueueHandler):
    def enqueue(self, record: logging.LogRecord) -> None:
        with suppress(Full):
            super().enqueue(record)


def configure_logging() -> None:
    records: Queue[logging.LogRecord] = Queue(QUEUE_LENGTH_MAX)
    QueueListener(records, logging.StreamHandler()).start()
    logging.basicConfig(
        level=logging.INFO,
        format="%(asctime)s %(levelname)s %(message)s",
        handlers=[DroppingQueueHandler(records)],
    )
