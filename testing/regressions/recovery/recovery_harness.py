"""The interface of `system.harness.hosts` for scripts that reproduce one bug each."""

import os
import sys
from pathlib import Path

os.environ["QLEASE_PROGRAM"] = sys.argv[1]
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from system.harness import Sandbox
from system.harness.hosts import Hosts

IS_CONTROL = "--control" in sys.argv[2:]
sandboxes = []


class Fleet(Hosts):
    def __init__(self, **options):
        super().__init__(sandboxes[0], **options)

    def enrol_robot(self, robot_id):
        self.import_robots([robot_id])

    def revoke_robot(self, robot_id):
        self.submit_change("robot revoke", robot_id)


def run_reproduction(reproduce):
    """Calls `reproduce`, which returns whether the bug showed and a description, and exits."""
    with Sandbox() as sandbox, sandbox.enter_namespaces():
        sandboxes.append(sandbox)
        is_bug, message = reproduce()
    print(("BUG: " if is_bug else "OK: ") + message)
    sys.exit(int(is_bug))
