"""Vehicles on a grid of aisles.

They keep right, brake for the vehicle ahead in their lane, and do not yield at crossings.
"""

import math
import random
from collections import deque
from dataclasses import dataclass, field

Point = tuple[float, float]
Node = tuple[int, int]

STEP_S = 0.1
COLUMN_COUNT, COLUMN_PITCH_M = 12, 5.0
ROW_COUNT, ROW_PITCH_M = 4, 20.0
LANE_OFFSET_M = 0.6
CORRIDOR_HALF_WIDTH_M = 1.5
ACCELERATION_M_S2, DECELERATION_M_S2 = 0.5, 1.0
FOLLOWING_GAP_M = 1.2
SPEEDS_M_S = {"robot": 1.5, "vehicle": 2.0, "person": 1.2}
# A body follows its route through two moving averages of this length. They round the corners, which
# keeps its acceleration under the agents' default bound of 2 m/s².
SMOOTHING_STEP_COUNT = 16


@dataclass
class Vehicle:
    """A robot, forklift or person that follows a random route on the grid of aisles."""

    kind: str
    route_generator: random.Random
    origin: Node
    target: Node
    offset_m: float
    speed_m_s: float = 0.0
    distance_m: float = 0.0
    route_points: deque[complex] = field(default_factory=lambda: deque(maxlen=SMOOTHING_STEP_COUNT))
    mean_points: deque[complex] = field(default_factory=lambda: deque(maxlen=SMOOTHING_STEP_COUNT))
    body_points: deque[complex] = field(default_factory=lambda: deque(maxlen=3))

    def get_position(self) -> Point:
        return (self.body_points[1].real, self.body_points[1].imag)

    def get_velocity(self) -> Point:
        velocity = (self.body_points[2] - self.body_points[0]) / (2 * STEP_S)
        return (velocity.real, velocity.imag)

    def move_body(self) -> None:
        self.route_points.append(complex(*self.get_route_position()))
        self.mean_points.append(sum(self.route_points) / len(self.route_points))
        self.body_points.append(sum(self.mean_points) / len(self.mean_points))

    def get_edge_length(self) -> float:
        return ROW_PITCH_M if self.origin[0] == self.target[0] else COLUMN_PITCH_M

    def get_direction(self) -> Point:
        return (self.target[0] - self.origin[0], self.target[1] - self.origin[1])

    def get_route_position(self) -> Point:
        dx, dy = self.get_direction()
        return (
            self.origin[0] * COLUMN_PITCH_M + dx * self.offset_m + dy * LANE_OFFSET_M,
            self.origin[1] * ROW_PITCH_M + dy * self.offset_m - dx * LANE_OFFSET_M,
        )

    def advance_step(self, speed_limit_m_s: float) -> None:
        change_m_s = min(SPEEDS_M_S[self.kind], speed_limit_m_s) - self.speed_m_s
        self.speed_m_s += max(
            -DECELERATION_M_S2 * STEP_S, min(ACCELERATION_M_S2 * STEP_S, change_m_s)
        )
        self.offset_m += self.speed_m_s * STEP_S
        self.distance_m += self.speed_m_s * STEP_S
        if self.offset_m >= self.get_edge_length():
            self.offset_m -= self.get_edge_length()
            choices = [node for node in list_adjacent_nodes(self.target) if node != self.origin]
            self.origin, self.target = self.target, self.route_generator.choice(choices)
        self.move_body()


def list_adjacent_nodes(node: Node) -> list[Node]:
    candidates = [(node[0] + dx, node[1] + dy) for dx, dy in ((1, 0), (-1, 0), (0, 1), (0, -1))]
    return [(x, y) for x, y in candidates if 0 <= x < COLUMN_COUNT and 0 <= y < ROW_COUNT]


def create_vehicles(kinds: list[str], seed: int) -> list[Vehicle]:
    vehicles = []
    for index, kind in enumerate(kinds):
        generator = random.Random(seed * 10_000 + index)
        origin = (generator.randrange(COLUMN_COUNT), generator.randrange(ROW_COUNT))
        vehicle = Vehicle(kind, generator, origin, generator.choice(list_adjacent_nodes(origin)), 0)
        vehicle.offset_m = generator.uniform(0, vehicle.get_edge_length())
        for _ in range(SMOOTHING_STEP_COUNT):
            vehicle.move_body()
        vehicles.append(vehicle)
    return vehicles


def compute_following_limit(vehicle: Vehicle, vehicles: list[Vehicle]) -> float:
    """Return the highest speed from which `vehicle` can stop behind the next one in its lane."""
    limit_m_s = math.inf
    for other in vehicles:
        gap_m = other.offset_m - vehicle.offset_m
        is_same_lane = other.origin == vehicle.origin and other.target == vehicle.target
        if is_same_lane and gap_m > 0 and "person" not in (other.kind, vehicle.kind):
            free_m = gap_m - FOLLOWING_GAP_M + other.speed_m_s**2 / (2 * DECELERATION_M_S2)
            limit_m_s = min(limit_m_s, math.sqrt(2 * DECELERATION_M_S2 * max(0.0, free_m)))
    return limit_m_s


def has_line_of_sight(first: Point, second: Point) -> bool:
    """Return whether both points are in one corridor; racks block every other ray."""
    for axis, pitch_m in enumerate((COLUMN_PITCH_M, ROW_PITCH_M)):
        centre_m = round(first[axis] / pitch_m) * pitch_m
        if max(abs(first[axis] - centre_m), abs(second[axis] - centre_m)) < CORRIDOR_HALF_WIDTH_M:
            return True
    return False
