#!/usr/bin/env python3
"""Rewrites bugs/README.md from the title and the status of each file in bugs/.

With --check it writes nothing. It then fails if that index is outdated, or if the open bugs, the
expected-failure tests and docs/known-issues.md disagree.
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
INDEX_FILE = ROOT_DIRECTORY / "journal/bugs/README.md"
KNOWN_ISSUES_FILE = ROOT_DIRECTORY / "docs/known-issues.md"
OPEN_STATUSES = ("open", "partly fixed")
STATUSES = (*OPEN_STATUSES, "fixed", "obsolete", "not reproduced", "refuted")
HEADER_PATTERN = re.compile(rf"# (.+)\n\n- \*\*Status:\*\* ({'|'.join(STATUSES)})\b")
LINK_PATTERN = re.compile(r"journal/bugs/([\w-]+)\.md")
MARKER_PATTERN = re.compile(r'(?:known bug |expect_known_bug\(\s*")(\w+(?:-\w+)+)')
INTRODUCTION = """\
# Bugs

`journal/index_bugs.py` writes this page. Each file starts with its title and the item
`- **Status:**`, whose first words are one of the headings below. A bug is obsolete once the
mechanism or the release that had it is gone.
"""


@dataclass
class Bug:
    name: str
    title: str
    status: str


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    bugs = [read_bug(file) for file in sorted(INDEX_FILE.parent.glob("*.md")) if file != INDEX_FILE]
    if not parser.parse_args().check:
        INDEX_FILE.write_text(format_index(bugs))
    elif errors := list(find_errors(bugs)):
        sys.exit("\n".join(errors))


def read_bug(file: Path) -> Bug:
    if not (header := HEADER_PATTERN.match(file.read_text())):
        sys.exit(f"{file} lacks the header, expected a title and a status of {STATUSES}")
    return Bug(file.stem, header[1], header[2])


def format_index(bugs: list[Bug]) -> str:
    text = INTRODUCTION
    for status in STATUSES:
        if lines := [f"- [{bug.title}]({bug.name}.md)\n" for bug in bugs if bug.status == status]:
            text += f"\n## {status.capitalize()} ({len(lines)})\n\n{''.join(lines)}"
    return text


def find_errors(bugs: list[Bug]) -> Iterator[str]:
    if INDEX_FILE.read_text() != format_index(bugs):
        yield f"{INDEX_FILE} is outdated; run journal/index_bugs.py"
    open_names = {bug.name for bug in bugs if bug.status in OPEN_STATUSES}
    known_issues, tested_names = KNOWN_ISSUES_FILE.read_text(), find_tested_names()
    for name in sorted(open_names - tested_names):
        yield f"open bug {name} has no expected-failure test"
    for name in sorted(tested_names - open_names):
        yield f"a test expects the failure {name}, which is no open bug"
    for name in sorted(open_names - set(LINK_PATTERN.findall(known_issues))):
        yield f"open bug {name} has no row in {KNOWN_ISSUES_FILE}"
    # A row among the limits may cite a fixed bug for the cause, or no bug at all.
    bug_table = known_issues.split("\n## Bugs\n")[1].split("\n## ")[0]
    for row in re.findall(r"^\|.*", bug_table, re.MULTILINE)[2:]:
        if open_names.isdisjoint(LINK_PATTERN.findall(row)):
            yield f"a row of bugs in {KNOWN_ISSUES_FILE} links to no open bug: {row}"


def find_tested_names() -> set[str]:
    """Returns the name in each expected-failure marker outside the documents."""
    command = ["git", "grep", "--untracked", "-lIE", "known[ _]bug", "--", ":!*.md"]
    paths = subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True).splitlines()
    texts = ((ROOT_DIRECTORY / path).read_text() for path in paths)
    return {name for text in texts for name in MARKER_PATTERN.findall(text)}


if __name__ == "__main__":
    main()
