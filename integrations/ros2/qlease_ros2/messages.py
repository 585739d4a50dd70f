"""ROS 2 messages as DDS types, and the mapping of ROS 2 topic names."""

import time
from dataclasses import dataclass, field
from typing import TypeVar

from cyclonedds.domain import DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.idl.types import float64, int32, uint32
from cyclonedds.qos import Policy, Qos
from cyclonedds.topic import Topic
from cyclonedds.util import duration

Message = TypeVar("Message", bound=IdlStruct)

# ROS 2 defaults to reliable, volatile delivery in plain CDR. Only the newest value matters here.
QOS = Qos(
    Policy.Reliability.Reliable(duration(milliseconds=100)),
    Policy.History.KeepLast(1),
    Policy.DataRepresentation(use_cdrv0_representation=True),
)

# Matches every writer. It suits inputs that are published continuously.
BEST_EFFORT_QOS = Qos(Policy.Reliability.BestEffort, base=QOS)

# The writers of a topic share a reader's history, and one must not displace another's message.
HISTORY_DEPTH_MAX = 16
RELIABLE_INPUT_QOS = Qos(Policy.History.KeepLast(HISTORY_DEPTH_MAX), base=QOS)
STREAM_INPUT_QOS = Qos(Policy.Reliability.BestEffort, base=RELIABLE_INPUT_QOS)
LATCHED_QOS = Qos(Policy.Durability.TransientLocal, base=RELIABLE_INPUT_QOS)

# A reader matches only writers that offer at least its reliability and durability, and gets a
# latched message only if it is transient-local itself. Ordered from the weakest to the strongest.
INPUT_QOS_PROFILES = (STREAM_INPUT_QOS, RELIABLE_INPUT_QOS, LATCHED_QOS)


@dataclass
class Time(IdlStruct, typename="builtin_interfaces::msg::dds_::Time_"):
    sec: int32 = 0
    nanosec: uint32 = 0


@dataclass
class Header(IdlStruct, typename="std_msgs::msg::dds_::Header_"):
    stamp: Time
    frame_id: str


@dataclass
class SpeedLimit(IdlStruct, typename="nav2_msgs::msg::dds_::SpeedLimit_"):
    header: Header
    percentage: bool
    speed_limit: float64


@dataclass
class Vector3(IdlStruct, typename="geometry_msgs::msg::dds_::Vector3_"):
    x: float64 = 0.0
    y: float64 = 0.0
    z: float64 = 0.0


@dataclass
class Twist(IdlStruct, typename="geometry_msgs::msg::dds_::Twist_"):
    linear: Vector3 = field(default_factory=Vector3)
    angular: Vector3 = field(default_factory=Vector3)


@dataclass
class TwistStamped(IdlStruct, typename="geometry_msgs::msg::dds_::TwistStamped_"):
    header: Header
    twist: Twist


@dataclass
class String(IdlStruct, typename="std_msgs::msg::dds_::String_"):
    data: str


def create_header(frame_id: str) -> Header:
    return Header(Time(*divmod(time.time_ns(), 1_000_000_000)), frame_id)


def format_topic_name(ros_name: str) -> str:
    return f"rt/{ros_name.lstrip('/')}"


def create_topic(
    participant: DomainParticipant, ros_name: str, message_type: type[Message]
) -> Topic[Message]:
    return Topic(participant, format_topic_name(ros_name), message_type)
