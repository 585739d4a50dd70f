"""The messages of ROS 2's diagnostic_msgs as DDS types."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated

from cyclonedds.idl import IdlStruct
from cyclonedds.idl.types import byte, sequence

from qlease_ros2.messages import Header


@dataclass
class KeyValue(IdlStruct, typename="diagnostic_msgs::msg::dds_::KeyValue_"):
    key: str
    value: str


class DiagnosticLevel(IntEnum):
    OK = 0
    WARN = 1
    ERROR = 2


@dataclass
class DiagnosticStatus(IdlStruct, typename="diagnostic_msgs::msg::dds_::DiagnosticStatus_"):
    level: byte
    name: str
    message: str
    hardware_id: str
    values: Annotated[Sequence[KeyValue], sequence(KeyValue)]


@dataclass
class DiagnosticArray(IdlStruct, typename="diagnostic_msgs::msg::dds_::DiagnosticArray_"):
    header: Header
    status: Annotated[Sequence[DiagnosticStatus], sequence(DiagnosticStatus)]
