"""Drives real agents through a warehouse, and measures the travel time that their limits cost.

Each case runs in real time. Its baseline is the same routes without any speed limit.
"""

import argparse
import json
import math
import random
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import qlease
from floor import STEP_S, Vehicle, compute_following_limit, create_vehicles, has_line_of_sight
from harness import SITE, Agent, Workspace, read_boot_time, run_cluster
from proxied_fleet import ProxiedFleet

WARM_UP_S = 8.0
SENSOR_RANGE_M = 4.0
VELOCITY_SIGMA_M_S, YAW_SIGMA_RAD = 0.02, 0.005


@dataclass(frozen=True)
class Case:
    """No sensor reads an ID. Without `has_positions`, the planner calls `check_surroundings`.

    `closed_share` of the robots have no agent, and the figures are those of the others.
    """

    has_positions: bool = True
    position_sigma_m: float = 0.03
    detection_sigma_m: float = 0.04
    separation_m: float = 0.7
    other_kinds: tuple[str, ...] = ()
    closed_share: float = 0.0
    has_proxy: bool = False


CASES = {
    "detections": Case(),
    "people-forklifts": Case(other_kinds=("person",) * 10 + ("vehicle",) * 4),
    "coarse-sensors": Case(position_sigma_m=0.1, detection_sigma_m=0.05, separation_m=1.2),
    "no-positions": Case(has_positions=False),
    "closed": Case(closed_share=2 / 3),
    "proxied": Case(closed_share=2 / 3, has_proxy=True),
}


def check_scan(
    case: Case, agent: Agent, own: Vehicle, sensed: list[Vehicle], time_s: float, rng: random.Random
) -> float:
    """Return the speed limit of `own` beside `sensed`."""
    if not case.has_positions:
        return agent.client.check_surroundings("zone-0", [None] * len(sensed)).speed_limit_m_s
    (x, y), (vx, vy) = own.get_position(), own.get_velocity()
    sigma_m = case.position_sigma_m
    pose = qlease.Pose(
        "floor-1",
        x=rng.gauss(x, sigma_m),
        y=rng.gauss(y, sigma_m),
        yaw=rng.gauss(0, YAW_SIGMA_RAD),
        vx=rng.gauss(vx, VELOCITY_SIGMA_M_S),
        vy=rng.gauss(vy, VELOCITY_SIGMA_M_S),
        sigma_m=sigma_m,
    )
    detections = [
        qlease.Detection(
            rng.gauss(other.get_position()[0] - x, case.detection_sigma_m),
            rng.gauss(other.get_position()[1] - y, case.detection_sigma_m),
            case.detection_sigma_m,
            other.kind,
        )
        for other in sensed
    ]
    result = agent.client.check_detections(pose, detections, int(time_s * 1e6), "zone-0")
    return result.speed_limit_m_s


def report_pose(
    case: Case, fleet: ProxiedFleet, index: int, own: Vehicle, time_s: float, rng: random.Random
) -> None:
    position = [rng.gauss(value, case.position_sigma_m) for value in own.get_position()]
    velocity = [rng.gauss(value, VELOCITY_SIGMA_M_S) for value in own.get_velocity()]
    fleet.publish_pose(
        index, time_s, dict(zip(["x", "y", "vx", "vy"], position + velocity, strict=True))
    )


def run_case(
    case: Case, agents: list[Agent], fleet: ProxiedFleet | None, duration_s: float, seed: int
) -> dict[str, object]:
    kinds = ["robot"] * len(agents) + list(case.other_kinds)
    closed_count = round(len(agents) * case.closed_share)
    agents = agents[: len(agents) - closed_count]
    vehicles, baseline = create_vehicles(kinds, seed), create_vehicles(kinds, seed)
    rng = random.Random(seed)
    counts: Counter[str] = Counter()
    warm_up_step_count = round(WARM_UP_S / STEP_S)
    start_time_s = read_boot_time()
    for step in range(warm_up_step_count + round(duration_s / STEP_S)):
        if step == warm_up_step_count:
            counts.clear()
            for vehicle in vehicles + baseline:
                vehicle.distance_m = 0.0
        time_s = start_time_s + step * STEP_S
        positions = [vehicle.get_position() for vehicle in vehicles]
        limits_m_s = [compute_following_limit(vehicle, vehicles) for vehicle in vehicles]
        for index, agent in enumerate(agents):
            sensed = [
                vehicles[other]
                for other, position in enumerate(positions)
                if other != index
                and math.dist(positions[index], position) < SENSOR_RANGE_M
                and has_line_of_sight(positions[index], position)
            ]
            limit_m_s = check_scan(case, agent, vehicles[index], sensed, time_s, rng)
            # A first sync and first key exchanges would otherwise displace the robots for good.
            if step >= warm_up_step_count:
                limits_m_s[index] = min(limits_m_s[index], limit_m_s)
            counts.update(checks=1, limited=math.isfinite(limit_m_s), detections=len(sensed))
        for index in range(closed_count if fleet else 0):
            assert fleet
            if (step + index) % 2 == 0:
                report_pose(case, fleet, index, vehicles[len(agents) + index], time_s, rng)
            if step >= warm_up_step_count:
                limit_m_s = fleet.get_speed_limit(index)
                limits_m_s[len(agents) + index] = min(limits_m_s[len(agents) + index], limit_m_s)
                counts.update(advised_limits=math.isfinite(limit_m_s))
        baseline_limits_m_s = [compute_following_limit(vehicle, baseline) for vehicle in baseline]
        all_limits_m_s = limits_m_s + baseline_limits_m_s
        for vehicle, limit_m_s in zip(vehicles + baseline, all_limits_m_s, strict=True):
            vehicle.advance_step(limit_m_s)
        remaining_s = time_s + STEP_S - read_boot_time()
        counts["late_steps"] += remaining_s < 0
        time.sleep(max(0.0, remaining_s) + 1e-5)
    distance_m, baseline_distance_m = (
        sum(vehicle.distance_m for vehicle in group[: len(agents)])
        for group in (vehicles, baseline)
    )
    return {
        "extra_travel_time_percent": round(100 * (baseline_distance_m / distance_m - 1), 2),
        "limited_percent": round(100 * counts["limited"] / counts["checks"], 2),
        "mean_neighbour_count": round(counts["detections"] / counts["checks"], 2),
        "advised_limit_count": counts["advised_limits"],
        "late_step_count": counts["late_steps"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--robots", type=int, default=48)
    parser.add_argument("--duration-s", type=float, default=40.0)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory)) as operator_config,
        Workspace(Path(directory), operator_config) as workspace,
    ):
        agents = [workspace.start_agent() for _ in range(arguments.robots)]
        for agent in agents:
            with agent.socket_path.with_name("agent.toml").open("a") as file:
                file.write("\n[detections]\nseparation_max_m = 1.2\n")
        separation_m, fleet = None, None
        for name in arguments.cases:
            case = CASES[name]
            if case.separation_m != separation_m:
                separation_m = case.separation_m
                options = [f"--separation-m={separation_m}", "--reason=benchmark", "--yes"]
                workspace.run_qlease("site", "set-policy", SITE, *options)
            if case.has_proxy:
                fleet = fleet or ProxiedFleet(workspace, round(len(agents) * case.closed_share))
            for seed in arguments.seeds:
                figures = run_case(
                    case, agents, fleet if case.has_proxy else None, arguments.duration_s, seed
                )
                print(json.dumps({"case": name, "seed": seed, **figures}), flush=True)


if __name__ == "__main__":
    main()
