"""Connects to the agent in the background, so that commands flow before it has started."""

import logging
import threading
import time

import qlease

RETRY_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)


class AgentConnector:
    """`client` is None until the first connection. From then on it reconnects by itself."""

    def __init__(self, socket_path: str, startup_speed_m_s: float) -> None:
        self.client: qlease.Client | None = None
        self._startup_speed_m_s = startup_speed_m_s
        threading.Thread(target=self._connect_client, args=(socket_path,), daemon=True).start()

    def get_conservative_speed_m_s(self) -> float:
        return self.client.conservative_speed_m_s if self.client else self._startup_speed_m_s

    def _connect_client(self, socket_path: str) -> None:
        logged_error = None
        while self.client is None:
            try:
                self.client = qlease.Client(socket_path)
            except qlease.QleaseError as error:
                if str(error) != logged_error:
                    logged_error = str(error)
                    logger.warning("%s; retrying", error)
                time.sleep(RETRY_INTERVAL_S)
