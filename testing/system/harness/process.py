"""Child processes."""

import os
import shlex
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from .assertions import wait_until
from .namespace import NetworkNamespace

Result = subprocess.CompletedProcess[str]


def run_command(
    command: str | Path,
    *arguments: object,
    check: bool = True,
    environment: Mapping[str, str] | None = None,
    input_text: str = "",
    timeout_s: float = 120,
) -> Result:
    """Runs `command`, whose words are split if it is a string, with `arguments` unchanged."""
    words = shlex.split(command) if isinstance(command, str) else [str(command)]
    words += map(str, arguments)
    result = subprocess.run(
        words,
        env={**os.environ, **(environment or {})},
        input=input_text,
        capture_output=True,
        text=True,
        timeout=timeout_s,
    )
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{shlex.join(words)[:300]} exited with {result.returncode}: "
            f"{result.stdout[-500:]}{result.stderr[-1500:]}"
        )
    return result


class Process:
    """A restartable program. Changes to `command` and `environment` apply at the next start."""

    popen: subprocess.Popen[bytes]

    def __init__(self, log_file: Path, command: Sequence[object]) -> None:
        self.log_file = log_file
        self.command = list(command)
        self.environment: dict[str, str] = {}
        self.network = NetworkNamespace.get_current()

    def start_process(self) -> None:
        assert not self.is_running(), f"{self.log_file.stem} is already running"
        with self.log_file.open("ab") as log, self.network.enter_namespace():
            self.popen = subprocess.Popen(
                list(map(str, self.command)),
                env={**os.environ, **self.environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def is_running(self) -> bool:
        return hasattr(self, "popen") and self.popen.poll() is None

    def pause_process(self) -> None:
        self.popen.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.popen.send_signal(signal.SIGCONT)

    def kill_process(self) -> None:
        """Sends SIGKILL to the process and its descendants, if it is running."""
        if self.is_running():
            os.killpg(self.popen.pid, signal.SIGKILL)
            self.popen.wait()

    def stop_process(self) -> int:
        """Sends SIGTERM, and returns the exit code."""
        self.popen.terminate()
        self.resume_process()
        return self.wait_for_exit()

    def restart_process(self) -> None:
        self.stop_process()
        self.start_process()

    def wait_for_exit(self, timeout_s: float = 60) -> int:
        wait_until(lambda: not self.is_running(), f"{self.log_file.stem} exits", timeout_s)
        return self.popen.returncode

    def read_log(self) -> str:
        """Returns the standard output and error of all starts."""
        return self.log_file.read_text(errors="replace")

    def read_last_line(self) -> str:
        """Returns the log's last complete line."""
        return ["", *self.read_log().split("\n")][-2]

    def wait_for_log(self, text: str, timeout_s: float = 60) -> None:
        description = f"{self.log_file.stem} logs {text!r}"
        wait_until(lambda: text in self.read_log(), description, timeout_s)
