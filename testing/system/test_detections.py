"""Real agents identify each other from positions alone."""

import json
import math
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .harness import (
    Agent,
    Cluster,
    OffsetClock,
    UdpProxy,
    assert_holds,
    expect_known_bug,
    update_config,
    wait_until,
)

Response = dict[str, Any]


def read_time_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def create_pose(x: float, vx: float = 0) -> dict[str, object]:
    return {"map": "floor-1", "x": x, "y": 0, "yaw": 0, "vx": vx, "vy": 0, "sigma_m": 0.03}


def check_scan(
    agent: Agent, x: float, others: Sequence[float] = (), vx: float = 0, **fields: object
) -> Response:
    """Checks a scan from `x` that detects robots at `others`, all on the map's x axis."""
    request = {
        "time_us": read_time_us(),
        "zone": "dock",
        "pose": create_pose(x, vx),
        "detections": [{"x": other - x, "y": 0, "sigma_m": 0.04} for other in others],
    }
    return agent.send_request("check_detections", **(request | fields))


def list_matches(response: Response) -> list[tuple[str | None, str | None]]:
    return [(match["robot_id"], match["reason"]) for match in response.get("matches", [])]


def test_revoked_robot_is_not_taken_for_a_running_one(site: Cluster) -> None:
    observer, honest, suspect = site.start_agents("observer", "honest", "suspect")

    def check_row(suspect_x: float) -> Response:
        check_scan(honest, 2)
        check_scan(suspect, 4)
        return check_scan(observer, 0, [2, suspect_x])

    wait_until(lambda: check_row(4)["speed_limit_m_s"] is None, "both robots are trusted")
    assert list_matches(check_row(4)) == [("honest", None), ("suspect", None)]
    site.submit_change("robot revoke suspect")
    wait_until(lambda: list_matches(check_row(4))[1][1] is not None, "the trust ends")
    wait_until(lambda: list_matches(check_row(2.7))[0] == ("honest", None), "honest is trusted")
    assert_holds(lambda: check_row(2.7)["speed_limit_m_s"] == 0.3, "the tailgater limits", 2)

    def is_lone_impostor_untrusted() -> bool:
        check_scan(honest, 4)
        return list_matches(check_scan(observer, 0, [2])) == [(None, "unmatched")]

    wait_until(is_lone_impostor_untrusted, "the honest robot has left its position")
    assert_holds(is_lone_impostor_untrusted, "the robot in its position is untrusted", 2)


def test_moving_robots_match_despite_a_wrong_wall_clock_and_a_restart(site: Cluster) -> None:
    leader, follower = site.enrol_agents("leader", "follower")
    leader.environment |= OffsetClock(site.sandbox, -5).environment
    for agent in (leader, follower):
        agent.start_process()
        agent.wait_for_lease()
    start_us = read_time_us()

    def check_convoy() -> bool:
        time_us = read_time_us()
        x = 2 * (time_us - start_us) / 1e6
        responses = [
            check_scan(leader, x + 3, [x], 2, time_us=time_us),
            check_scan(follower, x, [x + 3], 2, time_us=time_us),
        ]
        return list(map(list_matches, responses)) == [[("follower", None)], [("leader", None)]]

    wait_until(check_convoy, "both robots match")
    leader.restart_process()
    wait_until(check_convoy, "both robots match again")


def create_slewed_pair(site: Cluster, loss_percent: float) -> Callable[[], bool]:
    """Starts two robots, and returns a check of whether they have matched each other for 3 s."""
    slewed, peer = site.enrol_agents("slewed", "peer")
    slewed.environment |= OffsetClock(site.sandbox, loss_percent=loss_percent).environment
    for agent in (slewed, peer):
        agent.start_process()
        agent.wait_for_lease()
    matched_since_s = time.monotonic()

    def has_lasting_match() -> bool:
        nonlocal matched_since_s
        time_us = read_time_us() - 100_000
        responses = [
            check_scan(slewed, 0, [2], time_us=time_us),
            check_scan(peer, 2, [0], time_us=time_us),
        ]
        if list(map(list_matches, responses)) != [[("peer", None)], [("slewed", None)]]:
            matched_since_s = time.monotonic()
        return time.monotonic() > matched_since_s + 3

    return has_lasting_match


def test_robots_match_while_a_time_daemon_slews_at_its_limit(site: Cluster) -> None:
    wait_until(create_slewed_pair(site, 0.1), "both robots match for 3 s")


def test_robots_match_while_a_time_daemon_slews_beyond_its_limit(site: Cluster) -> None:
    has_lasting_match = create_slewed_pair(site, 1)
    with expect_known_bug("slew-ends-matches"):
        wait_until(has_lasting_match, "both robots match for 3 s", 10)


def test_restart_of_one_gateway_leaves_robots_matched(site: Cluster) -> None:
    agents = site.start_agents(*(f"amr-{index}" for index in range(6)))

    def measure_limited_share(duration_s: float) -> float:
        limits, deadline_s = [], time.monotonic() + duration_s
        while time.monotonic() < deadline_s:
            for x, agent in enumerate(agents):
                others = [other for other in range(len(agents)) if other != x]
                limits.append(check_scan(agent, x, others)["speed_limit_m_s"] is not None)
            time.sleep(0.05)
        return sum(limits) / len(limits)

    wait_until(lambda: measure_limited_share(1) == 0, "all robots match")
    shares = []
    for gateway in site.gateways * 2:
        gateway.restart_process()
        shares.append(measure_limited_share(8))
    assert sum(shares) / len(shares) < 0.02, shares


def test_delayed_poses_give_no_trust(site: Cluster) -> None:
    proxy = UdpProxy(site.sandbox, *(gateway.port for gateway in site.gateways))
    observer, peer = site.start_agents("observer", "peer")
    start_us = read_time_us()

    def check_at_lag(lag_s: float) -> list[tuple[str | None, str | None]]:
        """Both drive at 4 m/s. The detection is where the peer was `lag_s` ago."""
        time_us = read_time_us()
        x = 4 * (time_us - start_us) / 1e6
        check_scan(peer, x + 3, vx=4, time_us=time_us)
        return list_matches(check_scan(observer, x, [x + 3 - 4 * lag_s], 4, time_us=time_us))

    wait_until(lambda: check_at_lag(0) == [("peer", None)], "the peer is trusted")
    proxy.round_trip_s = 0.2
    assert_holds(lambda: check_at_lag(0.2) == [(None, "unmatched")], "the lag is unmatched", 4)


def test_invalid_and_stale_scans_give_no_trust(site: Cluster) -> None:
    observer, peer = site.start_agents("observer", "peer")

    def check_peer(**fields: object) -> Response:
        check_scan(peer, 2)
        return check_scan(observer, 0, [2], 0, **fields)

    wait_until(lambda: list_matches(check_peer()) == [("peer", None)], "the peer is trusted")
    for time_us in (read_time_us() - 300_000, time.time_ns() // 1000, 0):
        response = check_peer(time_us=time_us)
        assert (response["speed_limit_m_s"], response["reason"]) == (0.3, "stale_scan")
        assert list_matches(response) == [(None, "stale_scan")]
    detection = {"x": 2, "y": 0, "sigma_m": 0.04}
    assert list_matches(check_peer(detections=[detection | {"sigma_m": 0.2}]))[0][1] == "unmatched"
    invalid_fields: list[dict[str, object]] = [
        {"detections": [detection] * 257},
        {"detections": [detection | {"x": math.nan}]},
        {"detections": [detection | {"y": 1e300}]},
        {"detections": [{"x": 2, "y": 0, "sigma_m": 0.04, "class": "Robot"}]},
        {"zone": "absent"},
    ]
    for fields in invalid_fields:
        assert check_peer(**fields)["code"] == "invalid_request"


def set_map(site: Cluster) -> None:
    """The dock ends at x = 5 m, where the aisle begins."""
    zones = [
        {
            "zoneId": name,
            "zoneType": "SPEED_LIMIT",
            "vertices": [{"x": left + x, "y": y} for x, y in [(0, -5), (10, -5), (10, 5), (0, 5)]],
        }
        for name, left in [("dock", -5), ("aisle", 5)]
    ]
    Path("map.json").write_text(json.dumps({"mapId": "floor-1", "zoneSetId": "a", "zones": zones}))
    site.submit_change("site set-map north map.json")


def test_neighbour_is_judged_in_its_own_zone(site: Cluster) -> None:
    observer, passer = site.start_agents("observer", "passer")
    set_map(site)
    site.submit_change("robot move passer --to-site north --to-zone aisle")

    def check_passer(x: float, zone: str | None = None) -> str | None:
        check_scan(passer, x, zone=None)
        response = check_scan(observer, 3, [x], zone=zone)
        ((robot_id, reason),) = list_matches(response)
        assert reason or response["speed_limit_m_s"] is None
        return reason if robot_id else "unmatched"

    wait_until(lambda: check_passer(4.5) == "zone_not_admitted", "it is untrusted in the dock")
    wait_until(lambda: check_passer(6) is None, "it is trusted in the aisle")
    wait_until(lambda: check_passer(6, "dock") == "zone_not_admitted", "a named zone applies")


def test_map_and_policy_apply_within_the_bounds_of_the_file(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    assert check_scan(agent, 0, zone=None)["reason"] == "map_unavailable"
    set_map(site)
    wait_until(lambda: "reason" not in check_scan(agent, 0, zone=None), "the map gives the zone")
    assert check_scan(agent, 4.9, zone=None)["reason"] == "zone_not_admitted"
    for sigma_m in (0.03, 1):
        pose = create_pose(-6) | {"sigma_m": sigma_m}
        assert check_scan(agent, -6, zone=None, pose=pose)["reason"] == "outside_zones"

    def read_values() -> tuple[float, float]:
        speed_m_s = check_scan(agent, 0, [2])["speed_limit_m_s"]
        return speed_m_s, agent.send_request("get_status")["detections"]["separation_m"]

    site.submit_change("site set-policy north --separation-m 0.9 --conservative-speed-m-s 0.4")
    wait_until(lambda: read_values() == (0.4, 0.9), "the policy applies")
    site.submit_change("site set-policy north --separation-m 5 --conservative-speed-m-s 5")
    wait_until(lambda: read_values() == (0.5, 1), "the default bounds apply")
    update_config(
        agent.config_file, conservative_speed_max_m_s=0.35, detections={"separation_max_m": 0.8}
    )
    wait_until(lambda: read_values() == (0.35, 0.8), "the file's bounds apply")
    site.submit_change("robot revoke amr-1")
    wait_until(lambda: not agent.has_lease(), "the lease ends")
    assert agent.send_request("get_motion")["speed_limit_m_s"] == 0.35


def test_policy_speed_outlasts_a_restart_without_a_lease_only_if_it_is_lower(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    speed_file = agent.state_directory / "policy-speed.bin"

    def read_speed() -> float | None:
        return check_scan(agent, 0, [2]).get("speed_limit_m_s")

    for speed_m_s, expected_m_s in [(0.1, 0.1), (0.4, 0.3)]:
        speed_file.unlink(missing_ok=True)
        site.submit_change("site set-policy north --conservative-speed-m-s", speed_m_s)
        wait_until(speed_file.exists, "the agent stores the speed", 20)
        assert read_speed() == speed_m_s
        for process in (agent, *site.gateways):
            process.kill_process()
        agent.start_process()
        wait_until(read_speed, "the agent answers")
        assert read_speed() == agent.greeting["conservative_speed_m_s"] == expected_m_s
        for gateway in site.gateways:
            gateway.start_process()
        agent.wait_for_lease()


def test_observe_only_agent_and_doctor_show_an_understated_error(site: Cluster) -> None:
    observer, peer = site.enrol_agents("observer", "peer", options=["--observe-only"])
    for agent in (observer, peer):
        agent.start_process()
        agent.wait_for_lease()

    def count_poses() -> int:
        check_scan(peer, 2)
        assert check_scan(observer, 0, [2.5])["speed_limit_m_s"] is None
        return int(observer.send_request("get_status")["detections"]["pose_count"])

    wait_until(lambda: count_poses() >= 20, "enough poses are measured")
    status = observer.send_request("get_status")["detections"]
    assert math.isclose(status["measured_sigma_m"], 0.5 / math.sqrt(2), rel_tol=0.01)
    assert math.isclose(status["declared_sigma_m"], 0.06, rel_tol=0.05)
    assert status["limited_percent"] > 90
    output = site.run_qlease("agent doctor --config", observer.config_file, check=False).stdout
    assert "understated error" in output and "every near robot sends its pose" in output


def test_lift_without_zones_identifies_a_robot_and_lends_no_trust(site: Cluster) -> None:
    (robot,) = site.start_agents("amr-1")
    (lift,) = site.enrol_agents("lift-1", zones="")
    lift.start_process()
    lift.wait_for_lease()

    def check_each_other() -> bool:
        responses = [check_scan(lift, 0, [1]), check_scan(robot, 1, [0])]
        expected = [[("amr-1", None)], [("lift-1", "zone_not_admitted")]]
        return list(map(list_matches, responses)) == expected

    wait_until(check_each_other, "only the robot is trusted")
