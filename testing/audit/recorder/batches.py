"""Commands that change several robots: overlapping revocations, and approvals with join tokens."""

import itertools
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

from audit.history import HistoryWriter, Json, read_clock_us
from audit.recorder.deployment import HOME_SITE, Deployment
from audit.recorder.operators import CALL_TIMEOUT_S, CommandLine
from audit.recorder.processes import Loops

BATCH_PREFIX = "batch-"
GROUPS = [[f"{BATCH_PREFIX}{group}-{index}" for index in range(5)] for group in range(3)]
PROBE_ID = f"{BATCH_PREFIX}probe"
# The short timeouts expire while a decision is being sent, where "not sent" is hardest to tell.
FIRST_ATTEMPT_TIMEOUTS_S = [1, 1, 3, 10]
DECIDED_EXIT_CODES = (0, 3)
TOKEN_ROBOT_COUNT = 2


class Batches:
    def __init__(
        self, deployment: Deployment, cli: CommandLine, writer: HistoryWriter, loops: Loops
    ) -> None:
        self._directory = deployment.directory
        self._cli = cli
        self._writer = writer
        self._stop_event = loops.stop_event
        self._counter = itertools.count()

    def _submit_batch(self, request: Json, *arguments: str) -> Json:
        """Run `qlease robot ARGUMENTS`. `request["targets"]` lists what it may change."""
        request = {**request, "reason": f"batch-{next(self._counter)}"}
        start_us = read_clock_us()
        operator = "console" if request.get("shares_console_key") else "auditor"
        options = ["--reason", request["reason"], "-y"]
        response = self._cli.run_command("robot", *arguments, *options, operator=operator)
        self._writer.record_event("batch", start_us, request, response)
        return response

    def _repeat_until_decided(self, timeout_s: float, request: Json, *arguments: str) -> Json:
        """Return the output, or {} if there is none. Only the first attempt has `timeout_s`."""
        response = self._submit_batch(request, *arguments, f"--timeout={timeout_s}")
        while response["code"] in (4, 5) and not self._stop_event.wait(0.1):
            response = self._submit_batch(request, *arguments)
        return (response["output"] or {}) if response["code"] in DECIDED_EXIT_CODES else {}

    def read_robots(self, kind: str = "batch_read") -> None:
        self._cli.record_command(kind, "robot", "list", "--search", BATCH_PREFIX)

    def import_robots(self) -> None:
        robots, path = [PROBE_ID, *itertools.chain(*GROUPS)], self._directory / "batch.csv"
        rows = [f"{robot},{HOME_SITE},zone-0,b{index:063x}" for index, robot in enumerate(robots)]
        path.write_text("\n".join(["id,site,zones,key_hash", *rows]))
        response = self._submit_batch({"action": "import", "targets": robots}, "import", str(path))
        if response["code"]:
            raise RuntimeError(f"import of {path} failed: {response}")

    def _revoke_robots(self, robots: list[str], timeout_s: float, has_typos: bool) -> Json:
        ids = robots
        if has_typos:
            ids = [robots[0].upper(), *robots[1:], f"{robots[0]}x", "unknown-0"]
        targets = [*robots, *ids]
        request = {"action": "revoke", "ids": ids, "targets": targets, "shares_console_key": True}
        return self._repeat_until_decided(timeout_s, request, "revoke", *ids)

    def cycle_probe(self) -> None:
        """Use the shortest timeout, so that an outage leaves signed decisions unsent."""
        request = {"action": "revoke", "ids": [PROBE_ID], "targets": [PROBE_ID]}
        self._submit_batch(request, "revoke", PROBE_ID, "--timeout=1")
        request["action"] = "reinstate"
        self._submit_batch(request, "reinstate", PROBE_ID, "--all-revocations", "--timeout=1")

    def cycle_revocations(self, group: list[str], generator: random.Random) -> None:
        """Make two overlapping revocations, and lift one of them while a third is submitted."""
        revocations = [
            (
                generator.sample(group, robot_count),
                generator.choice(FIRST_ATTEMPT_TIMEOUTS_S),
                generator.random() < 0.5,
            )
            for robot_count in (3, 3, 1)
        ]
        outputs = [self._revoke_robots(*revocation) for revocation in revocations[:2]]
        with ThreadPoolExecutor(1) as executor:
            concurrent_revocation = executor.submit(self._revoke_robots, *revocations[2])
            for decision in generator.choice(outputs).get("decisions", []):
                digest = decision["digest"]
                request = {"action": "reinstate", "revoked_by": digest, "targets": group}
                self._repeat_until_decided(10, request, "reinstate", f"--revoked-by={digest}")
                self.read_robots()
            concurrent_revocation.result()
        request = {"action": "reinstate", "ids": group, "targets": group}
        timeout_s = generator.choice(FIRST_ATTEMPT_TIMEOUTS_S)
        self._repeat_until_decided(timeout_s, request, "reinstate", *group, "--all-revocations")

    def _create_token(self) -> str:
        """Return the path of a new token file, which is missing only once the load has ended."""
        while True:
            token = str(self._directory / f"{next(self._counter)}.token")
            request = {"action": "create_token", "token": token, "count": TOKEN_ROBOT_COUNT}
            options = [f"--site={HOME_SITE}", "--zone=zone-0", f"--count={TOKEN_ROBOT_COUNT}"]
            response = self._submit_batch(
                {**request, "targets": [HOME_SITE]},
                "join-token",
                "create",
                *options,
                "--out",
                token,
            )
            if response["code"] == 0 or self._stop_event.wait(0.1):
                return token

    def _join_robot(self, token: str) -> str:
        robot, start_us = f"{BATCH_PREFIX}join-{next(self._counter)}", read_clock_us()
        options = [f"--token-file={token}", f"--dir={self._directory / robot}", "--output=json"]
        command = ["qlease", "agent", "join", robot, *options]
        result = subprocess.run(command, capture_output=True, timeout=CALL_TIMEOUT_S)
        response = json.loads(result.stdout or "{}")
        self._writer.record_event("join", start_us, {"robot": robot, "token": token}, response)
        return robot

    def cycle_token(self, generator: random.Random) -> None:
        """Approve a holder and another token's holder, then use up or revoke the token."""
        token, other_token = self._create_token(), self._create_token()
        first, *others = (self._join_robot(token) for _ in range(TOKEN_ROBOT_COUNT + 1))
        timeout_s = generator.choice(FIRST_ATTEMPT_TIMEOUTS_S)

        def approve_robots(*ids: str) -> None:
            request = {"action": "approve", "token": token, "ids": ids, "targets": ids}
            self._repeat_until_decided(timeout_s, request, "approve", *ids, "--token-file", token)

        approve_robots(first, self._join_robot(other_token))
        with ThreadPoolExecutor(len(others)) as executor:
            approvals = executor.map(approve_robots, others)
            if generator.random() < 0.5:
                request = {"action": "revoke_token", "token": token, "targets": [HOME_SITE]}
                self._submit_batch(request, "join-token", "revoke", "--token-file", token)
            list(approvals)
        approve_robots(*others)
