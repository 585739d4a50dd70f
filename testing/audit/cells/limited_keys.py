"""Responders whose keys have an end or an hourly limit (R16), and which try to exceed it."""

import random

from system.harness import Cell

from audit.cells.operators import COMMAND_TIMEOUT, format_end, record_command
from audit.history import HistoryWriter, Json

HOURLY_LIMIT = 5
KEY_LIFETIME_S = 25
TARGETS = [f"target-{index}" for index in range(50)]


class LimitedKeys:
    """Each revocation has its key's name as the reason, which identifies it in the audit log."""

    def __init__(self, cell: Cell, writer: HistoryWriter) -> None:
        self._writer = writer
        self.settings: Json = {"hourly_limit": HOURLY_LIMIT, "key_end": format_end(KEY_LIFETIME_S)}
        cell.import_robots(TARGETS)
        self._operators = {
            name: cell.add_operator(name, f"--site={cell.default_site}", option, role="responder")
            for name, option in (
                ("hourly", f"--robots-per-hour={HOURLY_LIMIT}"),
                ("ending", f"--until={self.settings['key_end']}"),
            )
        }

    def revoke_robot(self, name: str, generator: random.Random) -> None:
        # The keys share no target, so each revocation of another robot removes trust.
        robot = generator.choice(TARGETS[:-1] if name == "hourly" else TARGETS[-1:])
        command = f"robot revoke {robot} --reason {name} --yes {COMMAND_TIMEOUT}"
        record_command(self._writer, self._operators[name], f"{name}_key", command)
