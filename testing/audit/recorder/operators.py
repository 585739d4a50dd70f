"""Recording clients of the command line and of the console's HTTP API."""

import contextlib
import http.client
import itertools
import json
import random
import subprocess
import threading
from pathlib import Path
from typing import Any

import tomllib

from audit.history import HistoryWriter, Json, read_clock_us
from audit.recorder.deployment import HOME_SITE, Deployment

ROBOT_PREFIX = "audit-"
# The product's own timeout is 10 s for each read or decision, so a call this long has hung.
CALL_TIMEOUT_S = 90
CLI_OUTCOMES = {0: "acknowledged", 3: "rejected", 4: "unknown"}
HTTP_OUTCOMES = {200: "acknowledged", 409: "rejected", 504: "unknown"}
EXCLUDED_PREVIEW: Json = {"is_excluded": True}


class CommandLine:
    def __init__(self, deployment: Deployment, writer: HistoryWriter) -> None:
        self._deployment = deployment
        self._writer = writer
        self._counter = itertools.count()
        # Held across an epoch change and the export of its bundle, so that no bundle is missed.
        self.epoch_lock = threading.RLock()

    def run_command(self, *arguments: str | Path, operator: str = "auditor") -> Json:
        config = self._deployment.get_config_path(operator)
        result = subprocess.run(
            ["qlease", *arguments, "--config", config, "--output", "json"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=CALL_TIMEOUT_S,
        )
        output = json.loads(result.stdout or "null")
        return {"code": result.returncode, "output": output, "stderr": result.stderr}

    def record_command(self, kind: str, *arguments: str | Path) -> Json:
        start_us = read_clock_us()
        response = self.run_command(*arguments)
        self._writer.record_event(kind, start_us, {"arguments": [*map(str, arguments)]}, response)
        return response

    def submit_decision(
        self, target: str, change: Json, *arguments: str | Path, operator: str = "auditor"
    ) -> str:
        """Return the outcome of `change`. Its unique reason identifies it in the audit log."""
        reason = f"cli-{next(self._counter)}"
        request = {"target": target, "change": change, "reason": reason, "operator": operator}
        start_us = read_clock_us()
        response = self.run_command(*arguments, "--reason", reason, "--yes", operator=operator)
        response["outcome"] = CLI_OUTCOMES.get(response["code"], "not_submitted")
        self._writer.record_event("decision", start_us, request, response)
        return str(response["outcome"])

    def change_status(self, robot: str, action: str, operator: str = "auditor") -> str:
        change = {"action": action}
        arguments = [robot, "--all-revocations"] if action == "reinstate" else [robot]
        return self.submit_decision(robot, change, "robot", action, *arguments, operator=operator)

    def enrol_robot(self, robot: str, key_hash: str) -> None:
        zones = ["zone-0", "zone-1"]
        change = {"action": "enrol", "site": HOME_SITE, "zones": zones, "key_hash": key_hash}
        options = ["--site", HOME_SITE, "--zone", ",".join(zones), "--key-hash", key_hash]
        outcome = self.submit_decision(robot, change, "robot", "enrol", robot, *options)
        if outcome != "acknowledged":
            raise RuntimeError(f"outcome of enrolling {robot} is {outcome}")

    def read_robots(self, kind: str = "read") -> Json:
        return self.record_command(kind, "robot", "list", "--search", ROBOT_PREFIX)

    def export_bundle(self) -> str:
        """Record the current trust bundle and return its text, or "" without a quorum."""
        path = self._deployment.directory / f"bundle-{next(self._counter)}.toml"
        start_us = read_clock_us()
        if self.run_command("cluster", "export-bundle", "--out", path)["code"]:
            return ""
        self._writer.record_event("bundle", start_us, {}, tomllib.loads(path.read_text())["bundle"])
        return path.read_text()

    def rotate_keys(self) -> None:
        with self.epoch_lock:
            if self.export_bundle():
                self.submit_decision("cluster", {"action": "rotate_keys"}, "cluster", "rotate-keys")

    def fetch_lease(self, robot: str, site: str) -> bytes:
        """Return the lease of `robot` from the gateways of `site`, or b"" if there is none."""
        path = self._deployment.directory / f"lease-{next(self._counter)}.bin"
        start_us = read_clock_us()
        options = ["--site", site, "--timeout", "1"]
        response = self.run_command("lease", "fetch", robot, *options, "--out", path)
        lease = path.read_bytes() if response["code"] == 0 else b""
        response["lease"] = lease.hex()
        self._writer.record_event("lease", start_us, {"robot": robot, "site": site}, response)
        path.unlink(missing_ok=True)
        return lease

    def verify_lease(self, lease: bytes) -> None:
        path = self._deployment.directory / f"lease-{next(self._counter)}.bin"
        path.write_bytes(lease)
        start_us = read_clock_us()
        response = self.run_command("lease", "verify", path)
        self._writer.record_event("verification", start_us, {"lease": lease.hex()}, response)
        path.unlink()


class Console:
    def __init__(self, port: int, token: str, writer: HistoryWriter) -> None:
        self._port = port
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._writer = writer
        self._counter = itertools.count()
        self._last_event_id = "0"

    def _call_api(self, path: str, body: Json | None = None) -> tuple[int, Any]:
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=CALL_TIMEOUT_S)
        with contextlib.closing(connection):
            method, content = ("POST", json.dumps(body)) if body else ("GET", None)
            connection.request(method, f"/api/v1{path}", content, self._headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    def preview_change(self, robot: str, change: Json) -> Json | None:
        # Without the option, a robot that two clients revoked would never be reinstated.
        body = {"selector": {"ids": [robot]}, "change": change, "lift_all_revocations": True}
        start_us = read_clock_us()
        status, operation = self._call_api("/operations", body)
        self._writer.record_event("preview", start_us, body, {"status": status, **operation})
        if status != 200:
            return None
        # A preview names a robot whose state excludes the change, and has nothing to submit.
        if [entry["id"] for entry in operation["not_applied"]] == [robot]:
            return EXCLUDED_PREVIEW
        preview = {
            "target": robot,
            "change": change,
            "reason": f"console-{next(self._counter)}",
            "operator": "auditor",
            "operation_id": operation["id"],
        }
        # Only a revocation can be previewed without a quorum, and it needs no version.
        if operation["is_verified"] or change["action"] != "revoke":
            preview["expected_version"] = operation["robots"][0]["version"]
        return preview

    def submit_preview(self, preview: Json, kind: str = "decision") -> str:
        if preview is EXCLUDED_PREVIEW:
            return "rejected"
        start_us = read_clock_us()
        path = f"/operations/{preview['operation_id']}/submit"
        status, body = self._call_api(path, {"reason": preview["reason"]})
        outcome = HTTP_OUTCOMES.get(status, "not_submitted")
        if outcome == "not_submitted" and body.get("is_resending"):
            outcome = "resending"
        response = {"outcome": outcome, "output": body.get("report", body)}
        self._writer.record_event(kind, start_us, preview, response)
        return outcome

    def read_robots(self) -> None:
        start_us = read_clock_us()
        path = f"/robots?search={ROBOT_PREFIX}&limit=1000"
        status, body = self._call_api(path)
        response = {"code": 0 if status == 200 else status, "output": body.get("robots", body)}
        self._writer.record_event("read", start_us, {"path": path}, response)

    def follow_events(self, generator: random.Random) -> None:
        """Resume the event stream, and disconnect after a random number of lines or a timeout."""
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=5)
        with contextlib.closing(connection), contextlib.suppress(TimeoutError):
            start_us, fields = read_clock_us(), {}
            headers = {**self._headers, "Last-Event-ID": self._last_event_id}
            connection.request("GET", "/api/v1/events", headers=headers)
            for line in itertools.islice(connection.getresponse(), generator.randint(10, 400)):
                name, _, value = line.decode().strip().partition(":")
                fields[name] = value.strip()
                if not line.strip() and fields.pop("event", None) == "decision":
                    self._last_event_id = fields["id"]
                    sequence = int(fields["id"].partition("-")[0])
                    event = {"id": sequence, **json.loads(fields["data"])}
                    self._writer.record_event("stream_event", start_us, {}, event)
