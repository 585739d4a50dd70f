"""An HTTP client that ignores the environment's proxies."""

import json
import urllib.error
import urllib.request
from collections.abc import Mapping

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_http_request(
    url: str, body: object = None, headers: Mapping[str, str] | None = None, timeout_s: float = 5
) -> tuple[int, str]:
    """Returns the status and the text, or 0 and the error. A `body` is posted as JSON."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        url, data, {"Content-Type": "application/json", **(headers or {})}
    )
    try:
        with OPENER.open(request, timeout=timeout_s) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)
