"""Writes the jobs of testing/system to the JSON file in the argument.

A job is one test, or the tests of a file that use `shared_cluster` or need no sandbox.
"""

import json
import sys
from pathlib import Path

import pytest


class JobLister:
    def pytest_collection_finish(self, session: pytest.Session) -> None:
        jobs: dict[str, tuple[int, list[str]]] = {}
        for item in session.items:
            marker = item.get_closest_marker("cores")
            core_count = marker.args[0] if marker else 0
            name = item.nodeid.removeprefix("testing/system/")
            if not marker and "sandbox" not in getattr(item, "fixturenames", ()):
                name = name.partition("::")[0]
            jobs.setdefault(name, (core_count, []))[1].append(item.nodeid)
        Path(sys.argv[1]).write_text(json.dumps(jobs))


if __name__ == "__main__":
    options = ["--config-file=testing/system/pytest.ini", "--rootdir=.", "--collect-only", "-qq"]
    sys.exit(pytest.main([*options, "testing/system"], [JobLister()]))
