#!/usr/bin/env python3
"""Imports a Korean label of 95 bytes in Unicode form NFD. The control's file has form NFC."""

import secrets
import subprocess
import unicodedata
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    value = unicodedata.normalize("NFC" if IS_CONTROL else "NFD", "\uc810\uac80" * 15)
    Path("new.csv").write_text(
        f"id,site,zones,key_hash,labels\namr-2,north,dock,{secrets.token_hex(32)},note={value}\n",
        encoding="utf-8",
    )
    exit_code = run_qlease("robot import new.csv --yes --timeout 60", check=False).returncode
    assert exit_code in (0, 1), f"exit_code is {exit_code}"
    return exit_code != 0, f"the import exited with {exit_code}, expected 0"


run_scenario(check_scenario)
