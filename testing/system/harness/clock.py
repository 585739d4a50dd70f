"""Clocks that a test can step and slew."""

import struct
import time
from pathlib import Path

from .process import run_command
from .sandbox import Sandbox


class OffsetClock:
    """The clocks of each process that starts with `environment`, which lose `loss_percent`."""

    def __init__(self, sandbox: Sandbox, offset_s: int = 0, loss_percent: float = 0) -> None:
        self.offset_file = sandbox.directory / sandbox.create_name("clock")
        self.offset_file.touch()
        self.set_offset(offset_s)
        library_file = self.offset_file.with_suffix(".so")
        source_file = Path(__file__).with_suffix(".c")
        origins = f"-DSTART_NS={time.monotonic_ns()}L -DWALL_START_NS={time.time_ns()}L"
        options = f"-shared -fPIC -DLOSS_PERCENT={loss_percent} {origins}"
        run_command(f"cc {options} -o", library_file, source_file)
        self.environment = {
            "LD_PRELOAD": str(library_file),
            "CLOCK_OFFSET_FILE": str(self.offset_file),
        }

    def set_offset(self, offset_s: int) -> None:
        # The processes map the file, so it must not be truncated.
        with self.offset_file.open("r+b") as file:
            file.write(struct.pack("q", offset_s))
