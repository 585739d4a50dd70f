"""Lists the Rust tests that `cargo test` ignores."""

import json
import os
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path

# An ignored test whose reason starts like this only prints figures.
MEASUREMENT_REASONS = ("a benchmark", "a measurement")


def list_tests(messages_file: Path) -> Iterator[tuple[str, bool, str]]:
    """Yields each test's TARGET::NAME, whether it is ignored, and its command.

    `messages_file` has the JSON messages of `cargo test --no-run`.
    """
    messages = map(json.loads, messages_file.read_text().splitlines())
    artifacts = [message for message in messages if message.get("executable")]
    variables = [
        f"CARGO_BIN_EXE_{artifact['target']['name']}={artifact['executable']}"
        for artifact in artifacts
        if not artifact["profile"]["test"]
    ]
    for artifact in artifacts:
        if not artifact["profile"]["test"]:
            continue
        # Only the unstable JSON format has the reasons for which tests are ignored.
        listing = subprocess.check_output(
            [artifact["executable"], "--list", "--format=json", "-Zunstable-options"],
            env=os.environ | {"RUSTC_BOOTSTRAP": "1"},
            text=True,
        )
        for test in map(json.loads, listing.splitlines()):
            if test["type"] != "test" or test["ignore_message"].startswith(MEASUREMENT_REASONS):
                continue
            command = ["env", f"--chdir={Path(artifact['manifest_path']).parent}", *variables]
            command += [artifact["executable"], "--include-ignored", "--exact", test["name"]]
            name = f"{artifact['target']['name']}::{test['name']}"
            yield name, test["ignore"], shlex.join([*command, "--show-output"])
