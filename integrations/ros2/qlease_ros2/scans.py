"""Builds the arguments of `check_detections` from odometry, transforms and detections."""

import math
import time
from collections import deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import qlease
from cyclonedds.domain import DomainParticipant
from transforms3d.affines import compose  # type: ignore[import-untyped]
from transforms3d.euler import euler2mat  # type: ignore[import-untyped]

from qlease_ros2.frames import FrameTree, Matrix, create_matrix
from qlease_ros2.inputs import InputTopic, MissingInputError
from qlease_ros2.messages import INPUT_QOS_PROFILES, STREAM_INPUT_QOS, Header
from qlease_ros2.perception_messages import (
    Detection3D,
    Detection3DArray,
    Odometry,
    PoseWithCovarianceStamped,
)

# The most time between a scan and the odometry message from which its pose is extrapolated.
EXTRAPOLATION_MAX_S = 0.1
# What a second of extrapolation, squared, adds to sigma: a fifth of the error at 5 m/s^2.
EXTRAPOLATION_SIGMA_M_S2 = 0.5
# Covers the oldest usable scan at 500 Hz.
ODOMETRY_HISTORY_LENGTH = 256


@dataclass(frozen=True)
class ScanOptions:
    odometry_topic: str
    detection_topic: str | None
    covariance_topic: str | None
    tf_topic: str
    tf_static_topic: str
    map_frame: str
    map_id: str
    localisation_sigma_m: float
    detection_sigma_m: float
    person_classes: Collection[str]
    other_classes: Collection[str]
    timeout_s: float


@dataclass(frozen=True)
class Scan:
    """`time_us` is on CLOCK_BOOTTIME."""

    pose: qlease.Pose
    detections: list[qlease.Detection]
    time_us: int


class PoseSigmas(NamedTuple):
    position_m: float = 0
    yaw_rad: float = 0


class ScanInput:
    def __init__(self, participant: DomainParticipant, options: ScanOptions) -> None:
        self._options = options
        self._frames = FrameTree(participant, options.tf_topic, options.tf_static_topic)
        self._history: deque[Odometry] = deque(maxlen=ODOMETRY_HISTORY_LENGTH)
        self._odometry = InputTopic(
            participant, options.odometry_topic, Odometry, [STREAM_INPUT_QOS], self._store_odometry
        )
        self._detections, self._covariance = None, None
        if options.detection_topic:
            self._detections = InputTopic(
                participant,
                options.detection_topic,
                Detection3DArray,
                [STREAM_INPUT_QOS],
                lambda message: message,
            )
        if options.covariance_topic:
            self._covariance = InputTopic(
                participant,
                options.covariance_topic,
                PoseWithCovarianceStamped,
                INPUT_QOS_PROFILES,
                lambda message: compute_pose_sigmas(message.pose.covariance),
            )
        self._last_scan: tuple[object, Scan] | None = None

    def receive_messages(self, now: float) -> None:
        self._frames.receive_transforms(now)
        for topic in (self._odometry, self._detections, self._covariance):
            if topic:
                topic.receive_messages(now)

    def read_scan(self, now: float) -> Scan:
        """Return the newest scan, or raise MissingInputError or ValueError."""
        timeout_s = self._options.timeout_s
        newest_odometry = self._odometry.read_value(now, timeout_s)
        message = self._detections.read_value(now, timeout_s) if self._detections else None
        # AMCL publishes its covariance only when the robot has moved.
        sigmas = self._covariance.read_value(now, math.inf) if self._covariance else PoseSigmas()
        source = message or newest_odometry
        if self._last_scan is None or self._last_scan[0] is not source:
            detections = list(message.detections) if message else []
            self._last_scan = source, self._create_scan(now, source.header, detections, sigmas)
        return self._last_scan[1]

    def _store_odometry(self, message: Odometry) -> Odometry:
        self._history.append(message)
        return message

    def _create_scan(
        self, now: float, header: Header, detections: Sequence[Detection3D], sigmas: PoseSigmas
    ) -> Scan:
        options, stamp_s = self._options, get_stamp_s(header)
        odometry = min(self._history, key=lambda item: abs(get_stamp_s(item.header) - stamp_s))
        interval_s = stamp_s - get_stamp_s(odometry.header)
        if abs(interval_s) > EXTRAPOLATION_MAX_S:
            raise MissingInputError(
                f"the scan is {interval_s:.3f} s from the nearest odometry message, "
                f"expected at most {EXTRAPOLATION_MAX_S}"
            )
        odometry_frame = odometry.header.frame_id.lstrip("/")
        to_odometry = extrapolate_pose(odometry, interval_s)
        to_map = self._frames.find_transform(
            now, options.map_frame, odometry_frame, is_static=False
        )
        to_map = to_map @ to_odometry
        if odometry_frame == options.map_frame:
            sigmas = PoseSigmas(*map(max, sigmas, compute_pose_sigmas(odometry.pose.covariance)))
        sigma_m = max(sigmas.position_m, options.localisation_sigma_m)
        linear = odometry.twist.twist.linear
        velocity = to_map[:3, :3] @ [linear.x, linear.y, linear.z]
        pose = qlease.Pose(
            options.map_id,
            x=to_map[0, 3],
            y=to_map[1, 3],
            yaw=math.atan2(to_map[1, 0], to_map[0, 0]),
            vx=velocity[0],
            vy=velocity[1],
            sigma_m=sigma_m + EXTRAPOLATION_SIGMA_M_S2 * interval_s**2,
            yaw_sigma_rad=sigmas.yaw_rad,
            # The yaw turns the twist into the map's frame, so its error adds to the velocity's.
            velocity_sigma_m_s=math.hypot(
                compute_sigma(odometry.twist.covariance), *(velocity[:2] * sigmas.yaw_rad)
            ),
        )
        world_matrices = {odometry_frame: to_odometry, options.map_frame: to_map}

        def convert_detection(detection: Detection3D) -> qlease.Detection:
            frame = (detection.header.frame_id or header.frame_id).lstrip("/")
            to_robot = (
                np.linalg.inv(world_matrices[frame])
                if frame in world_matrices
                else self._frames.find_transform(
                    now, odometry.child_frame_id, frame, is_static=True
                )
            )
            centre = detection.bbox.center.position
            x, y, _, _ = to_robot @ [centre.x, centre.y, centre.z, 1]
            sigmas = [compute_sigma(result.pose.covariance) for result in detection.results]
            sigma_m = max([options.detection_sigma_m, *sigmas])
            return qlease.Detection(x, y, sigma_m, classify_detection(detection, options))

        age_s = time.time() - stamp_s
        time_us = round((time.clock_gettime(time.CLOCK_BOOTTIME) - age_s) * 1e6)
        if time_us < 0:
            raise ValueError(f"the scan's stamp is {age_s:.0f} s old, expected the system's time")
        return Scan(pose, list(map(convert_detection, detections)), time_us)


def get_stamp_s(header: Header) -> float:
    return header.stamp.sec + header.stamp.nanosec / 1e9


def compute_sigma(covariance: Sequence[float]) -> float:
    """Return the deviation along the worst direction of the plane, or raise ValueError."""
    xx, xy, yy = covariance[0], covariance[1], covariance[7]
    if not (xx >= 0 and yy >= 0 and math.isfinite(xx + xy + yy)):
        raise ValueError(f"covariance is {xx}, {xy}, {yy}, expected finite variances of at least 0")
    return math.sqrt((xx + yy) / 2 + math.hypot((xx - yy) / 2, xy))


def compute_pose_sigmas(covariance: Sequence[float]) -> PoseSigmas:
    """Return the deviations of the position and the yaw, or raise ValueError."""
    if not 0 <= (yaw_variance := covariance[-1]) < math.inf:
        raise ValueError(f"covariance of the yaw is {yaw_variance}, expected finite and at least 0")
    return PoseSigmas(compute_sigma(covariance), math.sqrt(yaw_variance))


def extrapolate_pose(odometry: Odometry, interval_s: float) -> Matrix:
    """Return the pose `interval_s` after `odometry`, whose twist is in the robot's frame."""
    pose, twist = odometry.pose.pose, odometry.twist.twist
    angle = twist.angular.z * interval_s
    if not math.isfinite(angle):
        raise ValueError(f"angular velocity {twist.angular.z} is not finite")
    step = euler2mat(0, 0, angle / 2) @ [
        twist.linear.x * interval_s,
        twist.linear.y * interval_s,
        0,
    ]
    motion = compose(step, euler2mat(0, 0, angle), np.ones(3))
    return np.asarray(create_matrix(pose.position, pose.orientation) @ motion)


def classify_detection(detection: Detection3D, options: ScanOptions) -> str:
    """A detection is a robot unless each hypothesis with the best score has a configured class."""
    hypotheses = [result.hypothesis for result in detection.results]
    best = {
        item.class_id
        for item in hypotheses
        if not any(other.score > item.score for other in hypotheses)
    }
    if best and best <= {*options.person_classes, *options.other_classes}:
        return "person" if best.intersection(options.person_classes) else "other"
    return "robot"
