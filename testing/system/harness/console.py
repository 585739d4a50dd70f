"""The console's HTTP API."""

import json
from typing import Any

from .assertions import wait_until
from .http import send_http_request
from .operator import Operator


class Console:
    """Starts the console of `operator`, and waits until it has an overview."""

    def __init__(self, operator: Operator, *options: object, port: int = 7480) -> None:
        self.url = f"http://127.0.0.1:{port}"
        self.token_file = operator.sandbox.directory / operator.sandbox.create_name("token")
        self.process = operator.start_qlease(
            f"console --port {port} --token-file", self.token_file, *options
        )
        wait_until(
            lambda: self.token_file.exists() and self.call_api("/overview")[0] == 200,
            "the console has an overview",
        )

    def call_api(self, path: str, body: object = None, timeout_s: float = 60) -> tuple[int, Any]:
        """Returns the status and the JSON body. Any other body is returned as its `message`."""
        headers = {"Authorization": f"Bearer {self.token_file.read_text().strip()}"}
        status, text = send_http_request(f"{self.url}/api/v1{path}", body, headers, timeout_s)
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {"message": text}
