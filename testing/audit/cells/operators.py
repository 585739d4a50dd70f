"""The operators. Each changes one robot, and has its own directory of saved decisions."""

import itertools
import json
import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

from system.harness import Operator, poll_until, wait_until

from audit.cells.registers import NO_ADMISSION, NO_EFFECT_CODES, SAVED_COMMANDS, read_values
from audit.cells.robots import SITES
from audit.cells.warehouse import LIVENESS_TIMEOUT_S, Warehouse
from audit.history import HistoryWriter, Json, read_clock_us

# Short enough that some commands end with an unknown outcome during a fault.
COMMAND_TIMEOUT = "--timeout=4"
# Longer than a lease, so that trust which outlives its removal has time to show.
HOLD_S = 3.5
UNKNOWN, NOT_SENT = 4, 5


def record_command(writer: HistoryWriter, operator: Operator, kind: str, command: str) -> Json:
    start_us = read_clock_us()
    result = operator.run_qlease(command, "--output=json", check=False)
    output = json.loads(result.stdout or "null")
    response = {"code": result.returncode, "output": output, "stderr": result.stderr}
    writer.record_event(kind, start_us, {"command": command}, response)
    return response


def copy_key_directory(operator: Operator, name: str) -> Operator:
    directory = operator.sandbox.directory / "operators" / name
    shutil.copytree(operator.config_file.parent, directory)
    with operator.network.enter_namespace():
        return Operator(operator.sandbox, operator.program, directory / operator.config_file.name)


class Changes:
    """Changes of `robot`, which `operator` repeats until they have applied."""

    def __init__(self, writer: HistoryWriter, operator: Operator, name: str, robot: str) -> None:
        self._writer, self._name, self._robot = writer, name, robot
        self._operator = copy_key_directory(operator, name)
        self._counter = itertools.count()

    def revoke_robot(self) -> None:
        self._apply_change("revoke", lambda: ("", {"status": "revoked"}))

    def reinstate_robot(self) -> None:
        self._apply_change("reinstate", lambda: ("--all-revocations", {"status": "active"}))

    def remove_zone(self) -> None:
        self._apply_change("remove-zones", lambda: ("--from-zone aisle", {"aisle": NO_ADMISSION}))

    def admit_robot(self, duration_s: float | None = None) -> None:
        def create_change() -> tuple[str, Json]:
            end = format_end(duration_s)
            return "--to-zone aisle" + (f" --until {end}" if end else ""), {"aisle": end}

        self._apply_change("admit", create_change)

    def set_end(self, duration_s: float | None) -> None:
        def create_change() -> tuple[str, Json]:
            end = format_end(duration_s)
            return f"--until {end or 'never'}", {"end": end}

        self._apply_change("set-end", create_change)

    def move_robot(self, site: str, kill_delay_s: float | None = None) -> None:
        """With `kill_delay_s`, first starts a client that is killed after that time."""
        change = f"--to-site {site} --to-zone dock,aisle", {"site": site}
        if kill_delay_s is None or not self._try_change("move", *change, kill_delay_s):
            self._apply_change("move", lambda: change)

    def _apply_change(self, action: str, create_change: Callable[[], tuple[str, Json]]) -> None:
        description = f"{action} of {self._robot} has applied"
        wait_until(
            lambda: self._try_change(action, *create_change()), description, LIVENESS_TIMEOUT_S, 0.5
        )

    def _try_change(
        self, action: str, options: str, values: Json, kill_delay_s: float | None = None
    ) -> bool:
        """Record one command together with its resends, and return whether it has applied."""
        reason, start_us = f"{self._name}-{next(self._counter)}", read_clock_us()
        process = self._operator.start_qlease(
            f"robot {action} {self._robot} {options} --reason {reason} --yes {COMMAND_TIMEOUT}"
        )
        if kill_delay_s is not None:
            poll_until(lambda: not process.is_running(), kill_delay_s)
            process.kill_process()
        code = process.popen.wait(LIVENESS_TIMEOUT_S)
        response: Json = {"code": code, "output": process.read_log()}
        is_saved = action in SAVED_COMMANDS and code in (UNKNOWN, NOT_SENT)
        if is_saved or (action == "move" and code != 0):
            response |= wait_until(self._resend_decisions, "the resend ends", LIVENESS_TIMEOUT_S)
        # Only a revocation by ID is always saved.
        is_resent = response.get("resend_code") == 0 and (
            action == "revoke" or "Acknowledged" in response["resend_output"]
        )
        # After a refused move, the resend can only have finished an earlier one.
        is_resent &= is_saved or code not in NO_EFFECT_CODES
        response["is_acknowledged"] = code == 0 or is_resent
        request = {"robot": self._robot, "action": action, "values": values, "reason": reason}
        self._writer.record_event("change", start_us, request, response)
        if response["is_acknowledged"] or action in SAVED_COMMANDS:
            return bool(response["is_acknowledged"])
        command = f"robot list {self._robot} {COMMAND_TIMEOUT}"
        rows = record_command(self._writer, self._operator, "read", command)["output"] or []
        return any(values.items() <= (read_values(row) or {}).items() for row in rows)

    def _resend_decisions(self) -> Json | None:
        result = self._operator.run_qlease(f"decision resend --yes {COMMAND_TIMEOUT}", check=False)
        response = {
            "resend_code": result.returncode,
            "resend_output": result.stdout + result.stderr,
        }
        return None if result.returncode == UNKNOWN else response


def format_end(duration_s: float | None) -> str | None:
    if duration_s is None:
        return None
    end = datetime.now(UTC) + timedelta(seconds=duration_s)
    return end.isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Cycles:
    """Each cycle removes trust from a robot that a steady agent trusts, and restores it."""

    def __init__(self, warehouse: Warehouse, robot: str, is_remote: bool) -> None:
        self._warehouse, self._robot = warehouse, robot
        self.site = warehouse.initial_sites[robot]
        self._generator = random.Random(f"{warehouse.seed}/{robot}/cycles")
        operator = warehouse.cells if is_remote else warehouse.cells[self.site]
        self._changes = Changes(warehouse.writer, operator, f"{robot}-first", robot)
        self._racing_changes = Changes(warehouse.writer, operator, f"{robot}-second", robot)

    def run_cycles(self, kinds: list[str]) -> None:
        """Run the first of `kinds`, and then random ones until the faults have ended."""
        kind = kinds[0]
        while self._warehouse.record_trust(self.site, self._robot, f"a cycle {kind}"):
            getattr(self, f"cycle_{kind}")()
            if self._warehouse.faults_ended.is_set():
                return
            kind = self._generator.choice(kinds)

    def cycle_revocation(self) -> None:
        with self._expect_pause():
            self._changes.revoke_robot()
            time.sleep(HOLD_S)
        self._changes.reinstate_robot()

    def cycle_zone_removal(self) -> None:
        self._changes.remove_zone()
        time.sleep(HOLD_S)
        self._changes.admit_robot()

    def cycle_zone_end(self) -> None:
        self._wait_for_end(self._changes.admit_robot)
        self._changes.admit_robot()

    def cycle_grant_end(self) -> None:
        with self._expect_pause():
            self._wait_for_end(self._changes.set_end)
        self._changes.set_end(None)

    def _wait_for_end(self, set_end: Callable[[float], None]) -> None:
        duration_s = self._generator.uniform(3, 7)
        set_end(duration_s)
        time.sleep(duration_s + HOLD_S / 2)

    @contextmanager
    def _expect_pause(self) -> Iterator[None]:
        """If the robot is a vehicle, resume it first, and wait for a new pause afterwards."""
        vehicle = self._warehouse.vehicles.get(self._robot)
        if vehicle:
            vehicle.resume_driving()
        yield
        if vehicle:
            self._warehouse.record_liveness("pause", self._robot, lambda: vehicle.paused_at_s)

    def cycle_move(self, kill_delay_s: float | None = None) -> None:
        self.site = next(site for site in SITES if site != self.site)
        self._changes.move_robot(self.site, kill_delay_s)
        if self._generator.random() < 0.5:
            self._warehouse.carry_robot(self._robot, self.site)

    def cycle_killed_move(self) -> None:
        self.cycle_move(self._generator.uniform(0.2, 5))

    def cycle_revoked_move(self) -> None:
        delay_s = self._generator.uniform(0, 5)
        with ThreadPoolExecutor(1) as executor:
            move = executor.submit(
                self._generator.choice([self.cycle_move, self.cycle_killed_move])
            )
            time.sleep(delay_s)
            self._racing_changes.revoke_robot()
            move.result()
        time.sleep(HOLD_S)
        self._changes.reinstate_robot()

    def cycle_ending_move(self) -> None:
        duration_s = self._generator.uniform(6, 12)
        self._changes.set_end(duration_s)
        end_s = time.monotonic() + duration_s
        self.cycle_move()
        time.sleep(max(0, end_s - time.monotonic()) + HOLD_S / 2)
        self._changes.set_end(None)
