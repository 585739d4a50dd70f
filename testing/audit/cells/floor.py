"""The true positions. Both sites share one floor, so every robot also detects foreign robots."""

import math
import random
from dataclasses import dataclass

SEPARATION_M = 0.7
NEIGHBOUR_RADIUS_M = 5
LANE_SPACING_M = 0.75
# Below the default bound of 2 m/s².
ACCELERATION_M_S2 = 1.9


@dataclass(frozen=True)
class Track:
    """An oscillation along the x axis, in the lane at `y`."""

    y: float
    frequency_rad_s: float
    phase_rad: float

    def compute_x(self, time_us: float) -> float:
        angle_rad = self.frequency_rad_s * time_us / 1e6 + self.phase_rad
        return ACCELERATION_M_S2 / self.frequency_rad_s**2 * math.sin(angle_rad)

    def compute_velocity(self, time_us: float) -> float:
        angle_rad = self.frequency_rad_s * time_us / 1e6 + self.phase_rad
        return ACCELERATION_M_S2 / self.frequency_rad_s * math.cos(angle_rad)

    def choose_impostor_x(self, time_us: int, generator: random.Random) -> float:
        """Return a position beyond `SEPARATION_M` that a delayed or old pose could predict."""
        age_us = generator.uniform(0, 1.5e6)
        predicted_x = self.compute_x(time_us - age_us)
        if generator.random() < 0.5:
            predicted_x += self.compute_velocity(time_us - age_us) * age_us / 1e6
        x = self.compute_x(time_us)
        return x + math.copysign(max(abs(predicted_x - x), SEPARATION_M + 0.01), predicted_x - x)


def create_tracks(robot_ids: list[str], generator: random.Random) -> dict[str, Track]:
    return {
        robot: Track(LANE_SPACING_M * index, generator.uniform(1, 1.6), generator.uniform(0, 6.3))
        for index, robot in enumerate(robot_ids)
    }


def add_error(value: float, sigma: float, generator: random.Random) -> float:
    """The error of two axes together stays within the 1.8 sigma that P6 assumes."""
    return value + generator.uniform(-1.25, 1.25) * sigma
