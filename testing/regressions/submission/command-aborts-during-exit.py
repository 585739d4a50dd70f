#!/usr/bin/env python3
"""Runs a command with an exit handler that aborts, as that of AWS-LC does beside a TLS handshake.

The real race takes about 900 commands on a loaded machine. --control omits the handler.
"""

import os
import subprocess
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario

HANDLER_SOURCE = """
#include <stdlib.h>
__attribute__((destructor)) static void abort_at_exit(void) { abort(); }
"""


def check_scenario(replicas):
    Path("handler.c").write_text(HANDLER_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "handler.so", "handler.c"], check=True)
    if not IS_CONTROL:
        os.environ["LD_PRELOAD"] = str(Path("handler.so").resolve())
    result = run_qlease("robot list --output json", check=False)
    os.environ.pop("LD_PRELOAD", None)
    assert "amr-1" in result.stdout, "the command printed no result"
    return result.returncode != 0, f"robot list exited with {result.returncode}"


run_scenario(check_scenario)
