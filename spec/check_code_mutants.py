#!/usr/bin/env python3
"""Breaks one rule at a time in a copy of HEAD, and expects a test of that rule to fail.

The mutants are in code_mutants.toml.
"""

import argparse
import contextlib
import io
import os
import re
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import tomllib

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]


class StaleMutantError(Exception):
    """An edit does not match the source."""


@dataclass
class Mutant:
    """Edits of the form [path, old text, new text], and `cargo test` arguments."""

    edits: list[list[str]]
    test: str

    def create_texts(self, source_directory: Path) -> dict[Path, str]:
        """Returns the mutated text of each edited file."""
        texts: dict[Path, str] = {}
        for relative_path, old_text, new_text in self.edits:
            path = source_directory / relative_path
            text = texts.get(path) or (path.read_text() if path.exists() else "")
            if text.count(old_text) != 1:
                raise StaleMutantError(f"{relative_path} lacks a unique {old_text!r}")
            texts[path] = text.replace(old_text, new_text)
        return texts


def main() -> int:
    """Checks the mutants named in the arguments, or all of them."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--dry-run", action="store_true", help="only check that each applies")
    parser.add_argument(
        "--in-place", action="store_true", help="edit the working tree, and reuse its release build"
    )
    arguments = parser.parse_args()
    tables = tomllib.loads((ROOT_DIRECTORY / "spec/code_mutants.toml").read_text())
    if unknown_names := set(arguments.names) - set(tables):
        sys.exit(f"unknown mutants {sorted(unknown_names)}, expected some of {list(tables)}")
    mutants = {name: Mutant(**tables[name]) for name in arguments.names or tables}
    is_in_place = arguments.in_place or arguments.dry_run
    with contextlib.nullcontext(ROOT_DIRECTORY) if is_in_place else copy_head() as directory:
        if errors := list(find_stale_mutants(mutants, directory)):
            sys.exit("\n".join(errors))
        return 0 if arguments.dry_run or check_mutants(mutants, directory) else 1


@contextlib.contextmanager
def copy_head() -> Iterator[Path]:
    """Yields a temporary copy of HEAD, whose builds go to target/mutants."""
    archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=ROOT_DIRECTORY)
    os.environ["CARGO_TARGET_DIR"] = str(ROOT_DIRECTORY / "target/mutants")
    os.environ["CARGO_PROFILE_RELEASE_INCREMENTAL"] = "true"
    os.environ["CARGO_PROFILE_RELEASE_LTO"] = "false"
    with tempfile.TemporaryDirectory() as directory:
        with tarfile.open(fileobj=io.BytesIO(archive)) as source:
            source.extractall(directory)
        yield Path(directory)


def find_stale_mutants(mutants: dict[str, Mutant], source_directory: Path) -> Iterator[str]:
    """Describes each of `mutants` that does not apply."""
    for name, mutant in mutants.items():
        try:
            mutant.create_texts(source_directory)
        except StaleMutantError as error:
            yield f"{name}: {error}"


def check_mutants(mutants: dict[str, Mutant], source_directory: Path) -> bool:
    """Prints the result of each of `mutants`, and returns whether all are caught."""
    tests = dict.fromkeys(mutant.test for mutant in mutants.values())
    failing_tests = {test for test in tests if run_tests(test, source_directory).returncode}
    are_all_caught = True
    for name, mutant in mutants.items():
        if mutant.test in failing_tests:
            is_caught, detail = False, "the tests fail without the mutant"
        else:
            is_caught, detail = check_mutant(mutant, source_directory)
        print(f"{name}: {'caught by' if is_caught else 'NOT CAUGHT:'} {detail}", flush=True)
        are_all_caught &= is_caught
    return are_all_caught


def check_mutant(mutant: Mutant, source_directory: Path) -> tuple[bool, str]:
    """Returns whether a test fails with `mutant`, and the tests or the cause."""
    texts = mutant.create_texts(source_directory)
    original_texts = {path: path.read_text() for path in texts}
    try:
        for path, text in texts.items():
            path.write_text(text)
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
        ["cargo", "test", "--release", *arguments.split(), *separator, "--include-ignored"],
        cwd=source_directory,
        capture_output=True,
        text=True,
        check=False,
    )


if __name__ == "__main__":
    sys.exit(main())
