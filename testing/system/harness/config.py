"""Edits of TOML configuration files."""

import tomllib
from pathlib import Path

import tomli_w


def update_config(config_file: Path, **settings: object) -> None:
    """Creates `config_file` if needed, and sets top-level keys. A value of None removes its key."""
    config = tomllib.loads(config_file.read_text()) if config_file.exists() else {}
    config = {key: value for key, value in (config | settings).items() if value is not None}
    # A running program can read the file at any time.
    new_file = config_file.with_suffix(".new")
    new_file.write_text(tomli_w.dumps(config))
    new_file.replace(config_file)
