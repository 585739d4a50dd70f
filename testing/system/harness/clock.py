"""Wall clocks that a test can step."""

import struct
from pathlib import Path

from .process import run_command
from .sandbox import Sandbox


class OffsetClock:
    """The wall clock of each process that starts with `environment`."""

    def __init__(self, sandbox: Sandbox, offset_s: int = 0) -> None:
        self.offset_file = sandbox.directory / sandbox.create_name("clock")
        self.offset_file.touch()
        self.set_offset(offset_s)
        library_file = self.offset_file.with_suffix(".so")
        source_file = Path(__file__).parents[2] / "regressions/clock_offset.c"
        run_command("cc -shared -fPIC -o", library_file, source_file)
        self.environment = {
            "LD_PRELOAD": str(library_file),
            "CLOCK_OFFSET_FILE": str(self.offset_file),
        }

    def set_offset(self, offset_s: int) -> None:
        # The processes map the file, so it must not be truncated.
        with self.offset_file.open("r+b") as file:
            file.write(struct.pack("q", offset_s))
