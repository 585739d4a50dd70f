"""Reads revocations through the qlease command, which accepts only verified replies of replicas."""

import json
import subprocess
from collections.abc import Generator
from dataclasses import dataclass
from typing import Any

MANUFACTURER_LABEL = "vda5050.manufacturer"
SERIAL_NUMBER_LABEL = "vda5050.serial_number"

# Above the command's own timeout, so that its error message is normally available.
COMMAND_TIMEOUT_S = 60


class RegistryError(Exception):
    """The revocations could not be read."""


@dataclass(frozen=True)
class Vehicle:
    """A robot's identity in VDA 5050."""

    manufacturer: str
    serial_number: str


@dataclass(frozen=True)
class SiteList:
    """The IDs of a site's robots, from a command that started at the monotonic `start_time`."""

    start_time: float
    robot_ids: frozenset[str]


def parse_vehicle(labels: dict[str, str]) -> Vehicle | None:
    """Return None unless both labels are present and each is valid as one MQTT topic level."""
    levels = [labels.get(MANUFACTURER_LABEL, ""), labels.get(SERIAL_NUMBER_LABEL, "")]
    # A broker closes the connection at a Unicode noncharacter, which would stop all pauses.
    return (
        Vehicle(*levels)
        if all(level and level.isprintable() and set(level).isdisjoint("/+#$") for level in levels)
        else None
    )


def fetch_revoked_robots(program: str, site: str) -> dict[str, Vehicle | None]:
    """Return the vehicle of each revoked robot of `site`, by robot ID."""
    robots = list_robots(program, f"--site={site}", "--status=revoked")
    return {robot["id"]: parse_vehicle(robot["labels"]) for robot in robots}


def list_robots(program: str, *filters: str) -> list[dict[str, Any]]:
    return list(json.loads(run_robot_command(program, "list", *filters)))


def fetch_former_sites(program: str, robot_id: str) -> list[str]:
    """Return the sites of `robot_id` since its last enrolment, however long its history is."""
    _, _, sites = json.loads(run_robot_command(program, "former-sites", f"--robot={robot_id}"))
    return list(sites)


def stream_former_sites(
    program: str, include_revoked: bool
) -> Generator[tuple[str, int, list[str]], None, None]:
    """Yield the ID, version and sites of each retired or released robot, newest first."""
    command = [
        program,
        "robot",
        "former-sites",
        *(["--include-revoked"] if include_revoked else []),
    ]
    try:
        with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
            assert child.stdout is not None
            try:
                for line in child.stdout:
                    robot_id, version, site = json.loads(line)
                    yield robot_id, version, site
                if child.wait() != 0:
                    raise RegistryError(f"qlease robot former-sites exited with {child.returncode}")
            finally:
                child.kill()
    except (OSError, ValueError) as error:
        raise RegistryError(str(error)) from error


def run_robot_command(program: str, subcommand: str, *arguments: str) -> str:
    """Return the JSON output of a subcommand of `qlease robot`."""
    command = [program, "robot", subcommand, "--output=json", *arguments]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise RegistryError(str(error)) from error
    if result.returncode != 0:
        raise RegistryError(result.stderr.strip())
    return result.stdout
