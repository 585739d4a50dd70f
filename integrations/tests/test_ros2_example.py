"""The example with moving robots, on Cyclone DDS."""

import runpy

from harness import REPOSITORY, Workspace


def test_moving_robots_slow_down_beside_the_revoked_one_and_never_stop(
    workspace: Workspace,
) -> None:
    example = runpy.run_path(str(REPOSITORY / "integrations/ros2/examples/moving_robots.py"))
    robots, revoked_at_s = example["run_robots"](workspace, 11)
    revoked, *others = robots
    speeds = {True: set(), False: set()}
    for robot in others:
        # The sensors' message and the command each take a cycle, so a speed follows after a delay.
        for earlier, sample in zip(robot.samples, robot.samples[10:], strict=False):
            is_near = revoked.robot_id in sample.neighbour_ids
            if sample.time_s > revoked_at_s + 2.5 and earlier.neighbour_ids == sample.neighbour_ids:
                speeds[is_near].add(round(sample.speed_m_s, 6))
    assert speeds == {True: {0.3}, False: {1.5}}
    assert round(revoked.samples[-1].speed_m_s, 6) == 0.3
    example["plot_speeds"](robots, revoked_at_s, workspace.directory / "plot.png")
    assert (workspace.directory / "plot.png").read_bytes().startswith(b"\x89PNG")
