"""Reads the `--ros-args` sections that a launch file appends, and resolves topics by them."""

import argparse
import logging
import re
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

import yaml

DEFAULT_NODE_NAME = "qlease_ros2"

# A fully qualified topic name of ROS 2.
TOPIC_PATTERN = re.compile(r"(/[A-Za-z_][A-Za-z0-9_]*)+")

# They only concern the logging and the security enclave of an rcl node.
IGNORED_OPTIONS = ("--log-level", "--log-config-file", "--log-file-name", "--enclave", "-e")
IGNORED_FLAGS = [
    f"--{state}-{output}-logs"
    for state in ("enable", "disable")
    for output in ("rosout", "stdout", "external-lib")
]

logger = logging.getLogger(__name__)


class RosArgumentParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise ValueError(message)


@dataclass(frozen=True)
class NodeNames:
    """The node's name, its namespace without a final slash, and its topic remappings in order."""

    node: str
    namespace: str
    remappings: Sequence[tuple[str, str]]

    def resolve_topic(self, name: str) -> str:
        """Return the absolute name of `name` after the first remapping that matches it."""
        name = self._expand_name(name)
        matches = (new for old, new in self.remappings if self._expand_name(old) == name)
        name = self._expand_name(next(matches, name))
        if not TOPIC_PATTERN.fullmatch(name):
            raise ValueError(f"topic {name!r} is invalid, expected identifiers between slashes")
        return name

    def _expand_name(self, name: str) -> str:
        for key in ("{ns}", "{namespace}"):
            name = name.replace(key, self.namespace)
        name = name.replace("{node}", self.node)
        if name.startswith("~"):
            name = self.node + name[1:]
        return name if name.startswith("/") else f"{self.namespace}/{name}"


def split_arguments(arguments: Sequence[str]) -> tuple[list[str], list[str]]:
    """Return the adapter's own arguments, and those between each `--ros-args` and `--`."""
    own: list[str] = []
    ros: list[str] = []
    section = own
    for argument in arguments:
        if argument == "--ros-args":
            section = ros
        elif argument == "--" and section is ros:
            section = own
        else:
            section.append(argument)
    return own, ros


def parse_ros_arguments(arguments: Sequence[str], option_names: Collection[str]) -> NodeNames:
    """Raise ValueError for what cannot be applied, such as a parameter in `option_names`."""
    parser = RosArgumentParser(add_help=False, allow_abbrev=False)
    parser.add_argument("--remap", "-r", action="append", default=[])
    parser.add_argument("--param", "-p", action="append", default=[])
    parser.add_argument("--params-file", action="append", default=[], type=Path)
    parser.add_argument(*IGNORED_OPTIONS)
    parser.add_argument(*IGNORED_FLAGS, action="store_true")
    parsed = parser.parse_args(arguments)

    rules = [parse_rule(text) for text in parsed.remap]
    new_names = select_rules(rules, DEFAULT_NODE_NAME)
    node = next((new for old, new in new_names if old in ("__node", "__name")), DEFAULT_NODE_NAME)
    remappings = select_rules(rules, node)
    namespace = next((new for old, new in remappings if old == "__ns"), "/")
    if not namespace.startswith("/"):
        raise ValueError(f"namespace {namespace!r} does not start with a slash")
    for old, new in remappings:
        if "*" in old or "\\" in new:
            raise ValueError(f"remapping {old}:={new} has a wildcard, which ROS 2 does not support")

    parameters = [name for name, _ in select_rules(map(parse_rule, parsed.param), node)]
    for path in parsed.params_file:
        parameters += list_parameters(read_yaml(path), node)
    for name in parameters:
        if (option := name.replace("-", "_")) in option_names:
            raise ValueError(f"{name} is no ROS parameter; pass --{option.replace('_', '-')}")
    if parameters:
        logger.warning("ignoring the ROS parameters %s", ", ".join(sorted(set(parameters))))
    return NodeNames(node, namespace.rstrip("/"), remappings)


def parse_rule(text: str) -> tuple[str | None, str, str]:
    """Split `[NODE:]NAME:=VALUE`."""
    target, separator, value = text.partition(":=")
    node, _, name = target.replace("rostopic://", "").rpartition(":")
    if not (separator and name and value):
        raise ValueError(f"{text!r} is no rule, expected NAME:=VALUE")
    return node or None, name, value


def select_rules(rules: Iterable[tuple[str | None, str, str]], node: str) -> list[tuple[str, str]]:
    return [(name, value) for target, name, value in rules if target in (None, node)]


def read_yaml(path: Path) -> object:
    try:
        return yaml.safe_load(path.read_bytes())
    except (OSError, yaml.YAMLError) as error:
        raise ValueError(f"--params-file {path}: {error}") from error


def list_parameters(document: object, node: str, key: str = "") -> list[str]:
    """Return the names under each `ros__parameters` whose key is `node` or a wildcard."""
    if not isinstance(document, dict):
        return []
    if isinstance(parameters := document.get("ros__parameters"), dict):
        return list(map(str, parameters)) if key.rpartition("/")[2] in (node, "*", "**") else []
    children = (list_parameters(value, node, str(name)) for name, value in document.items())
    return [name for names in children for name in names]
