"""Rigid transforms, and the tree of them that `/tf` and `/tf_static` describe."""

import math
from dataclasses import dataclass

import numpy as np
from cyclonedds.domain import DomainParticipant
from cyclonedds.qos import Policy, Qos
from numpy.typing import NDArray
from transforms3d.affines import compose  # type: ignore[import-untyped]
from transforms3d.quaternions import quat2mat  # type: ignore[import-untyped]

from qlease_ros2.endpoints import Subscription, UndecodableMessage, get_publication_handle
from qlease_ros2.inputs import MissingInputError
from qlease_ros2.messages import LATCHED_QOS, STREAM_INPUT_QOS, Vector3
from qlease_ros2.perception_messages import Point, Quaternion, TFMessage, TransformStamped

# A homogeneous matrix that maps a child frame's points to its parent frame.
Matrix = NDArray[np.float64]

# Twice AMCL's default `transform_tolerance`, after which Nav2 itself stops.
DYNAMIC_TRANSFORM_TIMEOUT_S = 2.0

# The depth of tf2's own listener. Many nodes share each of the two topics.
HISTORY_DEPTH = 100

# How far a rotation's quaternion may be from unit length, as in tf2.
QUATERNION_TOLERANCE = 0.01

FRAME_COUNT_MAX = 1024


def create_matrix(translation: Point | Vector3, rotation: Quaternion) -> Matrix:
    """Raise ValueError unless the values are finite and `rotation` is a unit quaternion."""
    position = [translation.x, translation.y, translation.z]
    quaternion = [rotation.w, rotation.x, rotation.y, rotation.z]
    if not math.isfinite(sum(position)):
        raise ValueError(f"position {position} is not finite")
    if not abs(math.hypot(*quaternion) - 1) <= QUATERNION_TOLERANCE:
        raise ValueError(f"rotation {quaternion} is not a unit quaternion")
    return np.asarray(compose(position, quat2mat(quaternion), np.ones(3)))


@dataclass
class Link:
    message: TransformStamped
    publisher_handle: int
    expires_at: float
    # Until when another publisher's transform for the same child would have counted.
    disputed_until: float


class FrameTree:
    """The newest transform of each frame."""

    def __init__(
        self, participant: DomainParticipant, dynamic_topic: str, static_topic: str
    ) -> None:
        history = Policy.History.KeepLast(HISTORY_DEPTH)
        self._subscriptions = [
            (Subscription(participant, topic, TFMessage, [Qos(history, base=qos)]), lifetime_s)
            for topic, qos, lifetime_s in [
                (static_topic, LATCHED_QOS, math.inf),
                (dynamic_topic, STREAM_INPUT_QOS, DYNAMIC_TRANSFORM_TIMEOUT_S),
            ]
        ]
        self._links: dict[str, Link] = {}

    def receive_transforms(self, now: float) -> None:
        for subscription, lifetime_s in self._subscriptions:
            for message in subscription.take_batches(HISTORY_DEPTH)[0]:
                # The frames of an undecodable message are unknown, and expire like silent ones.
                if not isinstance(message, UndecodableMessage):
                    for transform in message.transforms:
                        self._store_link(
                            transform, get_publication_handle(message), now + lifetime_s
                        )

    def find_transform(self, now: float, target: str, source: str, *, is_static: bool) -> Matrix:
        """Return the matrix from `source` to `target`. With `is_static`, no link may move."""
        source_path, target_path = self._list_ancestors(source), self._list_ancestors(target)
        root = next((frame for frame in source_path if frame in target_path), None)
        if root is None:
            raise MissingInputError(f"no transform from {source!r} to {target!r}")
        matrices = []
        for path in (source_path, target_path):
            matrix: Matrix = np.identity(4)
            for frame in path[: path.index(root)]:
                matrix = self._read_link(now, frame, is_static) @ matrix
            matrices.append(matrix)
        return np.asarray(np.linalg.inv(matrices[1]) @ matrices[0])

    def _store_link(self, message: TransformStamped, handle: int, expires_at: float) -> None:
        frame = message.child_frame_id.lstrip("/")
        previous = self._links.get(frame)
        disputed_until = previous.disputed_until if previous else -math.inf
        # A restarted publisher of a static transform replaces the previous one, as in tf2.
        if previous and previous.publisher_handle != handle and previous.expires_at < math.inf:
            disputed_until = previous.expires_at
        if previous or len(self._links) < FRAME_COUNT_MAX:
            self._links[frame] = Link(message, handle, expires_at, disputed_until)

    def _list_ancestors(self, frame: str) -> list[str]:
        path = [frame.lstrip("/")]
        while link := self._links.get(path[-1]):
            if (parent := link.message.header.frame_id.lstrip("/")) in path:
                raise ValueError(f"the transforms of {parent!r} form a loop")
            path.append(parent)
        return path

    def _read_link(self, now: float, frame: str, is_static: bool) -> Matrix:
        link = self._links[frame]
        if is_static and link.expires_at < math.inf:
            raise ValueError(f"frame {frame!r} moves on the robot, expected a static transform")
        if now < link.disputed_until:
            raise ValueError(f"several nodes publish the transform of {frame!r}")
        if now >= link.expires_at:
            raise MissingInputError(
                f"no transform of {frame!r} for {DYNAMIC_TRANSFORM_TIMEOUT_S} s"
            )
        return create_matrix(link.message.transform.translation, link.message.transform.rotation)
