#!/usr/bin/env python3
"""Breaks one rule at a time in a copy of the source, and expects a test of that rule to fail.

Usage: spec/check_code_mutants.py [NAME...]. The mutants are in code_mutants.toml.
"""

import io
import os
import re
import subprocess
import sys
import tarfile
import tempfile
from dataclasses import dataclass
from pathlib import Path

import tomllib

SPEC_DIRECTORY = Path(__file__).resolve().parent
TARGET_DIRECTORY = SPEC_DIRECTORY.parent / "target" / "mutants"


@dataclass
class Mutant:
    """Edits of the form [path, old text, new text], and `cargo test` arguments."""

    edits: list[list[str]]
    test: str


def main() -> int:
    """Checks the mutants named in the arguments, or all of them, against HEAD."""
    tables = tomllib.loads((SPEC_DIRECTORY / "code_mutants.toml").read_text())
    names = sys.argv[1:] or list(tables)
    if unknown_names := set(names) - set(tables):
        sys.exit(f"unknown mutants {sorted(unknown_names)}, expected some of {list(tables)}")
    archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=SPEC_DIRECTORY.parent)
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory:
        with tarfile.open(fileobj=io.BytesIO(archive)) as source:
            source.extractall(directory)
        for name in names:
            is_caught, detail = check_mutant(Mutant(**tables[name]), Path(directory))
            print(f"{name}: {'caught by' if is_caught else 'NOT CAUGHT:'} {detail}", flush=True)
            failure_count += not is_caught
    return min(failure_count, 1)


def check_mutant(mutant: Mutant, source_directory: Path) -> tuple[bool, str]:
    """Returns whether a test passes without `mutant` and fails with it, and the test or cause."""
    if run_tests(mutant.test, source_directory).returncode != 0:
        return False, "the tests fail without the mutant"
    original_texts: dict[Path, str] = {}
    try:
        for relative_path, old_text, new_text in mutant.edits:
            path = source_directory / relative_path
            text = path.read_text()
            original_texts.setdefault(path, text)
            if text.count(old_text) != 1:
                return False, f"{relative_path} does not contain {old_text!r} exactly once"
            path.write_text(text.replace(old_text, new_text))
        result = run_tests(mutant.test, source_directory)
    finally:
        for path, text in original_texts.items():
            path.write_text(text)
    if failed_tests := re.findall(r"^test (\S+) \.\.\. FAILED", result.stdout, re.MULTILINE):
        return True, ", ".join(sorted(failed_tests))
    return False, result.stderr if result.returncode else "the tests pass"


def run_tests(arguments: str, source_directory: Path) -> subprocess.CompletedProcess[str]:
    """Runs `cargo test` with `arguments` in `source_directory`."""
    separator = [] if "--" in arguments.split() else ["--"]
    return subprocess.run(
        ["cargo", "test", *arguments.split(), *separator, "--include-ignored"],
        cwd=source_directory,
        env={**os.environ, "CARGO_TARGET_DIR": str(TARGET_DIRECTORY)},
        capture_output=True,
        text=True,
        check=False,
    )


if __name__ == "__main__":
    sys.exit(main())
