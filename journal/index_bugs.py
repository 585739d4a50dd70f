#!/usr/bin/env python3
"""Rewrites bugs/README.md from the title and the status of each file in bugs/."""

import re
import sys
from pathlib import Path

BUG_DIRECTORY = Path(__file__).with_name("bugs")
STATUSES = ("open", "partly fixed", "fixed", "obsolete", "not reproduced", "refuted")
HEADER_PATTERN = re.compile(rf"# (.+)\n\n- \*\*Status:\*\* ({'|'.join(STATUSES)})\b")
INTRODUCTION = """\
# Bugs

`journal/index_bugs.py` writes this page. Each file starts with its title and the item
`- **Status:**`, whose first words are one of the headings below. A bug is obsolete once the
mechanism or the release that had it is gone.
"""


def main() -> None:
    index_file = BUG_DIRECTORY / "README.md"
    links: dict[str, list[str]] = {status: [] for status in STATUSES}
    for file in sorted(set(BUG_DIRECTORY.glob("*.md")) - {index_file}):
        if not (header := HEADER_PATTERN.match(file.read_text())):
            sys.exit(f"{file} lacks the header, expected a title and a status of {STATUSES}")
        links[header[2]].append(f"- [{header[1]}]({file.name})\n")
    sections = [
        f"\n## {status.capitalize()} ({len(lines)})\n\n{''.join(lines)}"
        for status, lines in links.items()
        if lines
    ]
    index_file.write_text("".join([INTRODUCTION, *sections]))


if __name__ == "__main__":
    main()
