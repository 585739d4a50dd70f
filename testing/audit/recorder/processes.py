"""Child processes and threads of the recorder."""

import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path

from audit.history import HistoryWriter, read_clock_us

Command = Sequence[str | Path]
POLL_INTERVAL_S = 0.1


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


class Processes:
    """Named child processes. One that ends by itself is recorded as an `exit` event."""

    def __init__(self, log_directory: Path, writer: HistoryWriter) -> None:
        log_directory.mkdir()
        self._log_directory = log_directory
        self._writer = writer
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._commands: dict[str, Command] = {}

    def start_process(self, name: str, command: Command | None = None) -> None:
        """Start or restart `name` with `command`, by default its previous one."""
        self.kill_process(name)
        self._commands[name] = command or self._commands[name]
        with (self._log_directory / f"{name}.log").open("ab") as log:
            self._children[name] = subprocess.Popen(
                self._commands[name], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill_process(self, name: str) -> None:
        if (child := self._children.pop(name, None)) is None:
            return
        if (code := child.poll()) is not None:
            self._writer.record_event("exit", read_clock_us(), {"name": name}, {"code": code})
        child.kill()
        child.wait()

    def pause_process(self, name: str) -> None:
        """Return once every thread of `name` has stopped."""
        child = self._children[name]
        child.send_signal(signal.SIGSTOP)

        def is_stopped() -> bool:
            try:
                paths = Path(f"/proc/{child.pid}/task").glob("*/status")
                return all("State:\tT" in path.read_text() for path in paths)
            except OSError:  # A thread ended during the scan.
                return False

        if not wait_until(lambda: is_stopped() or child.poll() is not None, 30):
            raise TimeoutError(f"{name} did not stop within 30 s of SIGSTOP")

    def resume_process(self, name: str) -> None:
        self._children[name].send_signal(signal.SIGCONT)

    def wait_for_exit(self, name: str, timeout_s: float) -> None:
        if self._children[name].wait(timeout_s) == 0:
            del self._children[name]

    def close(self) -> None:
        for name in list(self._children):
            self.kill_process(name)


class Loops:
    """Threads that run the clients. An exception becomes a `recorder_error` event."""

    def __init__(self, writer: HistoryWriter) -> None:
        self.stop_event = threading.Event()
        self._writer = writer
        self._threads: list[threading.Thread] = []

    def start_loop(self, action: Callable[[], object], interval_s: float) -> None:
        def run_loop() -> None:
            while not self.stop_event.wait(interval_s):
                action()

        self.start_task(run_loop)

    def start_task(self, action: Callable[[], object]) -> None:
        def run_task() -> None:
            try:
                action()
            except Exception:
                error = {"traceback": traceback.format_exc()}
                self._writer.record_event("recorder_error", read_clock_us(), {}, error)

        self._threads.append(threading.Thread(target=run_task))
        self._threads[-1].start()

    def close(self) -> None:
        self.stop_event.set()
        for thread in self._threads:
            thread.join()
