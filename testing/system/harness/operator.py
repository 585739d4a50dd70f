"""The operator's command line."""

import json
import os
import shlex
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .config import update_config
from .namespace import NetworkNamespace
from .process import Process, Result, run_command
from .sandbox import Sandbox

CHANGE_OPTIONS = ("--reason=test", "--yes", "--timeout=60")


class Operator:
    """Runs `qlease` with the configuration `config_file`.

    In each method, `command` is split into words and `arguments` are passed unchanged.
    """

    default_site = "north"

    def __init__(self, sandbox: Sandbox, program: Path, config_file: Path) -> None:
        self.sandbox, self.program, self.config_file = sandbox, program, config_file
        self.environment = {"QLEASE_CONFIG": str(config_file), "NO_COLOR": "1"}
        self.network = NetworkNamespace.get_current()

    def copy_operator(self, name: str, **settings: object) -> "Operator":
        """Returns an operator with the same key and directory, and other `settings`."""
        config_file = self.config_file.with_name(f"{name}.toml")
        config_file.write_text(self.config_file.read_text())
        update_config(config_file, **settings)
        return Operator(self.sandbox, self.program, config_file)

    def run_qlease(
        self,
        command: str,
        *arguments: object,
        check: bool = True,
        input_text: str = "",
        timeout_s: float = 120,
    ) -> Result:
        with self.network.enter_namespace():
            return run_command(
                self.program,
                *shlex.split(command),
                *arguments,
                check=check,
                environment=self.environment,
                input_text=input_text,
                timeout_s=timeout_s,
            )

    def start_qlease(self, command: str, *arguments: object) -> Process:
        words = shlex.split(command)
        with self.network.enter_namespace():
            return self.sandbox.start_process(
                self.sandbox.create_name(words[0]),
                self.program,
                *words,
                *arguments,
                **self.environment,
            )

    def read_json(self, command: str, *arguments: object, check: bool = True) -> Any:
        return json.loads(self.run_qlease(command, *arguments, "--output=json", check=check).stdout)

    def submit_change(self, command: str, *arguments: object, check: bool = True) -> Result:
        """Runs a command that makes a decision, with a reason and without confirmation."""
        return self.run_qlease(command, *arguments, *CHANGE_OPTIONS, check=check)

    def start_change(self, command: str, *arguments: object) -> Process:
        return self.start_qlease(command, *arguments, *CHANGE_OPTIONS)

    def import_robots(
        self, robot_ids: Iterable[str], site: str = "", zones: str = "dock", labels: str = ""
    ) -> None:
        """Enrols robots that have no agent. `zones` and `labels` are separated by semicolons."""
        site = site or self.default_site
        rows = [f"{id_},{site},{zones},{os.urandom(32).hex()},{labels}\n" for id_ in robot_ids]
        csv_file = self.sandbox.directory / f"{self.sandbox.create_name('robots')}.csv"
        csv_file.write_text("".join(["id,site,zones,key_hash,labels\n", *rows]))
        self.submit_change("robot import", csv_file)

    def get_robot_statuses(self) -> dict[str, str]:
        return {robot["id"]: robot["status"] for robot in self.read_json("robot list")}
