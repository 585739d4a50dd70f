"""`qlease-ros2` identifies a moving peer from odometry, transforms and anonymous detections."""

import json
import math
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import pytest
from qlease_ros2.messages import Header, String, Time, Twist, Vector3
from qlease_ros2.perception_messages import (
    BoundingBox3D,
    Detection3D,
    Detection3DArray,
    ObjectHypothesis,
    ObjectHypothesisWithPose,
    Odometry,
    Point,
    Pose,
    PoseWithCovariance,
    PoseWithCovarianceStamped,
    Quaternion,
    TFMessage,
    Transform,
    TransformStamped,
    TwistWithCovariance,
)

from .harness import Cluster, wait_until
from .harness.ros2 import CONSERVATIVE_SPEED_M_S, LATCHED_QOS, Ros2Robot, take_messages
from .ros2_fixtures import StartRobot, start_robot

__all__ = ["start_robot"]

OPTIONS = (
    *("--zone=dock", "--odometry-input=odom", "--detection-input=objects", "--map-id=floor-1"),
    *("--localisation-sigma=0.03", "--detection-sigma=0.04", "--other-class=pallet"),
)
SPEED_M_S = 1.5
# The frame odom is at (10, 20) on the map and turned by 90 degrees, so the robot drives along y.
MAP_TO_ODOM = Transform(Vector3(10, 20), Quaternion(z=math.sqrt(0.5), w=math.sqrt(0.5)))
# A camera 0.3 m ahead of the centre. Its z axis points forward, and its x axis to the right.
BASE_TO_CAMERA = Transform(Vector3(0.3, 0, 0.5), Quaternion(-0.5, 0.5, -0.5, 0.5))
# The peer drives 3 m ahead of the robot, and 1 m to its left.
PEER_IN_CAMERA = Point(-1, 0, 2.7)


def create_header(frame: str, time_s: float) -> Header:
    return Header(Time(*divmod(round(time_s * 1e9), 10**9)), frame)


def create_transforms(parent: str, child: str, transform: Transform) -> TFMessage:
    return TFMessage([TransformStamped(create_header(parent, time.time()), child, transform)])


@dataclass
class Convoy:
    """What the robot's nodes publish. A test changes the fields."""

    robot: Ros2Robot
    peer_id: str
    start_s: float = field(default_factory=time.time)
    scan_age_s: float = 0.06
    velocity_variance: float = 0
    objects: list[tuple[Point, dict[str, float]]] = field(default_factory=list)

    def compute_distance_m(self, time_s: float) -> float:
        return SPEED_M_S * (time_s - self.start_s)

    def create_odometry(self) -> Odometry:
        now_s = time.time()
        pose = PoseWithCovariance(Pose(Point(self.compute_distance_m(now_s))))
        twist = TwistWithCovariance(
            Twist(Vector3(SPEED_M_S)), [self.velocity_variance] + [0.0] * 35
        )
        return Odometry(create_header("odom", now_s), "base_link", pose, twist)

    def create_scan(self) -> Detection3DArray:
        header = create_header("camera", time.time() - self.scan_age_s)
        detections = [
            Detection3D(
                header,
                [ObjectHypothesisWithPose(ObjectHypothesis(*item)) for item in scores.items()],
                BoundingBox3D(Pose(point)),
            )
            for point, scores in [(PEER_IN_CAMERA, {}), *self.objects]
        ]
        return Detection3DArray(header, detections)

    def wait_for_verdicts(self, text: str, speed_m_s: float | None) -> None:
        reader = self.robot.create_reader("qlease/verdicts", String)

        def has_verdicts() -> bool:
            texts = [message.data for message in take_messages(reader) if text in message.data]
            return any(json.loads(item)["speed_limit_m_s"] == speed_m_s for item in texts)

        wait_until(has_verdicts, f"verdicts with {text!r} and the limit {speed_m_s}")

    def wait_for_trust(self) -> None:
        self.wait_for_verdicts(f'"trusted": ["{self.peer_id}"]', None)


@pytest.fixture
def convoy(
    request: pytest.FixtureRequest, shared_cluster: Cluster, start_robot: StartRobot
) -> Iterator[Convoy]:
    (peer,) = shared_cluster.start_agents(shared_cluster.sandbox.create_name("peer"))
    robot = start_robot(*OPTIONS, *getattr(request, "param", []))
    convoy = Convoy(robot, peer.robot_id)

    def create_map_transform() -> TFMessage:
        """Also gives the peer's agent its pose."""
        time_us = time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000
        y = 23 + convoy.compute_distance_m(time.time())
        pose = {"map": "floor-1", "x": 9, "y": y, "yaw": 0, "vx": 0, "vy": SPEED_M_S}
        fields = {"pose": pose | {"sigma_m": 0.03}, "detections": [], "zone": "dock"}
        peer.send_request("check_detections", time_us=time_us, **fields)
        return create_transforms("map", "odom", MAP_TO_ODOM)

    static_writer = robot.create_writer("tf_static", TFMessage, LATCHED_QOS)
    static_writer.write(create_transforms("base_link", "camera", BASE_TO_CAMERA))
    robot.repeat_message("tf", create_map_transform)
    robot.repeat_message("odom", convoy.create_odometry, 0.05)
    robot.repeat_message("objects", convoy.create_scan)
    # The static transform is latched only while its writer exists.
    yield convoy
    del static_writer


def test_peer_is_trusted_until_its_revocation(shared_cluster: Cluster, convoy: Convoy) -> None:
    convoy.wait_for_trust()
    shared_cluster.submit_change("robot revoke", convoy.peer_id)
    convoy.wait_for_verdicts('"untrusted": [{', CONSERVATIVE_SPEED_M_S)
    convoy.robot.wait_for_limit(CONSERVATIVE_SPEED_M_S)
    convoy.robot.assert_limit_holds(CONSERVATIVE_SPEED_M_S, 3)


def test_only_a_configured_class_limits_nothing(convoy: Convoy) -> None:
    cases: list[dict[str, float]] = [{}, {"forklift": 1}, {"person": 0.5, "amr": 0.5}]
    for scores in [*cases, {"person": 1, "": math.nan}]:
        convoy.objects = [(Point(2, 0, 1), scores)]
        convoy.wait_for_verdicts("unmatched", CONSERVATIVE_SPEED_M_S)
        convoy.objects = [(Point(2, 0, 1), {"person": 0.9, "amr": 0.1}), (Point(), {"pallet": 1})]
        convoy.wait_for_trust()


@pytest.mark.parametrize("convoy", [["--covariance-input=amcl_pose"]], indirect=True)
def test_uncertain_input_slows_the_robot(convoy: Convoy) -> None:
    writer = convoy.robot.create_writer("amcl_pose", PoseWithCovarianceStamped, LATCHED_QOS)

    def publish_variance(variance: float, index: int = 7) -> None:
        pose = PoseWithCovariance(covariance=[0.0] * index + [variance] + [0.0] * (35 - index))
        writer.write(PoseWithCovarianceStamped(create_header("map", 0), pose))

    convoy.wait_for_verdicts("no message on amcl_pose", CONSERVATIVE_SPEED_M_S)
    for variance, expected in [(0.04, "unmatched"), (math.nan, "covariance"), (-1, "covariance")]:
        for index in (7, 35):
            publish_variance(variance, index)
            convoy.wait_for_verdicts(expected, CONSERVATIVE_SPEED_M_S)
            publish_variance(0.0001)
            convoy.wait_for_trust()
    convoy.velocity_variance = math.nan
    convoy.wait_for_verdicts("covariance", CONSERVATIVE_SPEED_M_S)
    convoy.velocity_variance = 0
    for scan_age_s, expected in [(0.5, "stale_scan"), (-1, "from the nearest odometry")]:
        convoy.scan_age_s = scan_age_s
        convoy.wait_for_verdicts(expected, CONSERVATIVE_SPEED_M_S)
    convoy.scan_age_s = 0.06
    convoy.objects = [(Point(math.inf), {})]
    convoy.wait_for_verdicts("invalid_input", CONSERVATIVE_SPEED_M_S)
    convoy.objects = []
    convoy.wait_for_trust()
    convoy.robot.repeat_message("tf", lambda: create_transforms("map", "odom", Transform()))
    convoy.wait_for_verdicts("several nodes publish", CONSERVATIVE_SPEED_M_S)
