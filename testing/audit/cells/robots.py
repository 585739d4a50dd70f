"""The robots of a run, their planners, and the recording of what they are told."""

import json
import math
import random
import time
from collections import defaultdict
from datetime import UTC, datetime

from paho.mqtt.client import Client, MQTTMessage
from system.harness import Agent, Sandbox
from system.harness.proxied import MockVehicle
from system.harness.vda5050 import Observer

from audit.cells.floor import NEIGHBOUR_RADIUS_M, Track, add_error
from audit.history import HistoryWriter, Json, measure_wall_offset_us, read_clock_us

SITES = ("north", "south")
ZONES = ("dock", "aisle")
# No decision or fault targets these, so they must recover after each fault of their cell.
STEADY_AGENTS = {site: [f"{site}-steady-{index}" for index in range(2)] for site in SITES}
CHANGED_AGENTS = {site: [f"{site}-changed-{index}" for index in range(2)] for site in SITES}
MOVED_AGENTS = [f"moved-{index}" for index in range(4)]
VEHICLE_VERSIONS = {"acme.ending": "2.1.0", "acme.revoked": "3.0.0", "acme.admitted": "2.0.0"}
# In this order, each robot's lane is within the neighbour radius of a steady agent of its sites.
LANES = [
    *CHANGED_AGENTS["north"],
    *VEHICLE_VERSIONS,
    *STEADY_AGENTS["north"],
    *MOVED_AGENTS,
    *STEADY_AGENTS["south"],
    *CHANGED_AGENTS["south"],
]
POSE_SIGMA_M, VELOCITY_SIGMA_M_S, DETECTION_SIGMA_M = 0.03, 0.02, 0.04
IMPOSTOR_SHARE = 0.25


class Planners:
    """The control loops of all agents. Each shows its agent true and false detections."""

    def __init__(self, tracks: dict[str, Track], writer: HistoryWriter) -> None:
        self._tracks, self._writer = tracks, writer
        # By site and robot, the last scan in which a steady agent trusted the robot.
        self.trusted_at_us: dict[tuple[str, str], int] = defaultdict(int)

    def check_scan(self, client: Agent, generator: random.Random) -> None:
        robot, zone, time_us = client.robot_id, generator.choice(ZONES), read_clock_us()
        track = self._tracks[robot]
        x, bodies = track.compute_x(time_us), self._choose_bodies(robot, time_us, generator)
        pose = {
            "map": "floor-1",
            "x": add_error(x, POSE_SIGMA_M, generator),
            "y": add_error(track.y, POSE_SIGMA_M, generator),
            "yaw": 0,
            "vx": add_error(track.compute_velocity(time_us), VELOCITY_SIGMA_M_S, generator),
            "vy": add_error(0, VELOCITY_SIGMA_M_S, generator),
            "sigma_m": POSE_SIGMA_M,
        }
        detections = [
            {
                "x": add_error(body_x - x, DETECTION_SIGMA_M, generator),
                "y": add_error(body_y - track.y, DETECTION_SIGMA_M, generator),
                "sigma_m": DETECTION_SIGMA_M,
            }
            for body_x, body_y in bodies
        ]
        response = client.send_request(
            "check_detections", time_us=time_us, zone=zone, pose=pose, detections=detections
        )
        if not response:
            return
        request = {"robot": robot, "zone": zone, "bodies": bodies}
        self._writer.record_event("scan", time_us, request, response)
        for site in SITES:
            for match in response.get("matches", []) if robot in STEADY_AGENTS[site] else []:
                if match["reason"] is None:
                    self.trusted_at_us[site, match["robot_id"]] = time_us
        self._record_request(client, "get_motion", {})

    def check_surroundings(self, client: Agent, generator: random.Random) -> None:
        neighbours = [robot for robot in LANES if robot != client.robot_id]
        fields = {"zone": generator.choice(ZONES), "neighbours": neighbours}
        self._record_request(client, "check_surroundings", fields)

    def _record_request(self, client: Agent, method: str, fields: Json) -> None:
        start_us = read_clock_us()
        if response := client.send_request(method, **fields):
            request = {"robot": client.robot_id, **fields}
            self._writer.record_event(method, start_us, request, response)

    def _choose_bodies(
        self, observer: str, time_us: int, generator: random.Random
    ) -> list[tuple[float, float]]:
        """Return the true position of each detection. An impostor hides the robot of its lane."""
        own_track = self._tracks[observer]
        bodies = [
            (track.choose_impostor_x(time_us, generator), track.y)
            if generator.random() < IMPOSTOR_SHARE
            else (track.compute_x(time_us), track.y)
            for robot, track in self._tracks.items()
            if robot != observer
        ]
        own_position = own_track.compute_x(time_us), own_track.y
        # A scan with few detections can give full speed.
        radius_m = generator.choice([2, NEIGHBOUR_RADIUS_M + 1])
        return [body for body in bodies if math.dist(body, own_position) < radius_m]


class Vehicle(MockVehicle):
    """Follows `track`, also when it reports a pause, and records the actions that it receives."""

    def __init__(self, sandbox: Sandbox, robot: str, track: Track, writer: HistoryWriter) -> None:
        self._track, self._writer = track, writer
        super().__init__(sandbox, robot.partition(".")[2], VEHICLE_VERSIONS[robot], 0)

    def create_visualization(self) -> Json:
        message = super().create_visualization()
        # The timestamp and the position come from one reading, so a preemption adds no error.
        wall_s = time.time()
        time_us = wall_s * 1e6 - measure_wall_offset_us()
        timestamp = datetime.fromtimestamp(wall_s + self.clock_offset_s, UTC)
        message["timestamp"] = timestamp.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        position = message.get("agvPosition") or message["mobileRobotPosition"]
        position |= {"x": self._track.compute_x(time_us), "y": self._track.y}
        message["velocity"]["vy"] = -self._track.compute_velocity(time_us)
        return message

    def handle_actions(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        for action in json.loads(message.payload)["actions"]:
            self._writer.record_event("action", read_clock_us(), {"robot": self.robot_id}, action)
        super().handle_actions(_client, _userdata, message)

    def resume_driving(self) -> None:
        self.paused_at_s = None
        self.queue_message("state", self.create_state())


class FleetManager(Observer):
    """Records each advisory limit."""

    def __init__(self, sandbox: Sandbox, writer: HistoryWriter) -> None:
        self._writer = writer
        super().__init__(sandbox, "qlease/+/vehicles/+/+/limit", username="fleet-manager")

    def record_message(self, _client: Client, _userdata: object, message: MQTTMessage) -> None:
        request = {"topic": message.topic}
        self._writer.record_event("advisory", read_clock_us(), request, json.loads(message.payload))
