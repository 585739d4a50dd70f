"""Pilots: only a robot's own file starts observe-only mode, which counts what enforcement costs."""

import time
import tomllib
from pathlib import Path
from typing import Any

import pytest

from .harness import Agent, Cluster, update_config, wait_until
from .harness.console import Console


def test_repeated_join_keeps_enforcement(site: Cluster) -> None:
    agent = site.create_agent("amr-1")
    site.submit_change("robot join-token create --site north --zone dock --out north.token")
    command = "agent join amr-1 --token-file north.token --observe-only --dir"
    site.run_qlease(command, agent.directory)
    assert tomllib.loads(agent.config_file.read_text())["observe_only"]
    update_config(agent.config_file, observe_only=False)
    assert "still enforces" in site.run_qlease(command, agent.directory).stderr
    assert not tomllib.loads(agent.config_file.read_text())["observe_only"]


def drive_pilot(pilot: Agent, duration_s: float, neighbours: list[str], zone: str) -> float:
    """Repeats one check, and returns how long that took."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + duration_s:
        assert pilot.has_full_speed(neighbours, zone)
        time.sleep(0.05)
    return time.monotonic() - start_time


def test_agent_gateways_and_console_count_what_enforcement_would_cost(site: Cluster) -> None:
    (pilot,) = site.enrol_agents("pilot", options=["--observe-only"])
    pilot.start_process()
    wait_until(pilot.get_status, "the agent answers")
    wait_until(lambda: "reason" not in pilot.check_surroundings(), "the robot has no cause")
    start_time = time.monotonic()
    expected_s = {
        ("untrusted_neighbour", "dock"): drive_pilot(pilot, 3, ["stranger"], "dock"),
        ("zone_not_admitted", "aisle"): drive_pilot(pilot, 1, [], "aisle"),
    }
    drive_pilot(pilot, 1, [], "dock")
    slack_s = time.monotonic() - start_time - sum(expected_s.values())

    def list_causes(mode: Any) -> dict[tuple[str, Any], float]:
        return {(cause["reason"], cause["zone"]): cause["limited_s"] for cause in mode["causes"]}

    own_s = list_causes(pilot.get_status()["limited_time"])
    counted_s = {key: own_s[key[0], zone_id] for zone_id, key in enumerate(expected_s)}
    assert counted_s == pytest.approx(expected_s, abs=slack_s / 2)
    assert (
        "a neighbour is untrusted"
        in site.run_qlease("agent status --config", pilot.config_file).stdout
    )

    def has_totals(totals: Any) -> bool:
        causes = list_causes(totals["observe_only"])
        assert totals["enforcing"]["measured_s"] == 0
        return {key: causes.get(key, 0) for key in counted_s} == pytest.approx(counted_s, abs=0.002)

    wait_until(lambda: has_totals(site.read_json("site limited-time north")), "gateways count it")
    assert "would have been limited" in site.run_qlease("site limited-time north").stdout
    console = Console(site)
    wait_until(lambda: has_totals(console.call_api("/sites/north/limited-time")[1]), "it is shown")
    labels = 'site="north",observe_only="true",reason="untrusted_neighbour",zone="0"'
    metric = f"qlease_gateway_robot_seconds_total{{{labels}}}"
    wait_until(
        lambda: (
            sum(gateway.read_metric(metric) or 0 for gateway in site.gateways)
            == pytest.approx(counted_s["untrusted_neighbour", "dock"], abs=0.002)
        ),
        "the metrics count it",
    )


def test_policy_ends_a_pilot_under_the_threshold_and_cannot_start_one(site: Cluster) -> None:
    (pilot,) = site.enrol_agents("pilot", options=["--observe-only"])
    pilot.start_process()
    (enforcing,) = site.start_agents("amr-1")
    second = site.add_operator("second")
    site.submit_change("operator set-threshold 2")
    console = Console(site)
    policy = console.call_api("/sites/north/policy")[1]
    assert console.call_api("/sites/north/policy", policy | {"separation_m": -1})[0] == 400
    result = console.call_api("/sites/north/policy", policy | {"enforce": True})[1]
    assert not site.read_json("site show north")["enforce"]
    assert pilot.get_status()["observe_only"]
    Path("policy.proposal").write_bytes(bytes.fromhex(result["proposal_file"]))
    second.run_qlease("decision approve policy.proposal --yes")
    second.run_qlease("decision submit policy.proposal")
    wait_until(lambda: not pilot.has_full_speed(["stranger"]), "the pilot enforces")

    site.submit_change(
        "site set-policy north --enforce=false --conservative-speed-m-s 0.1 --propose p"
    )
    second.run_qlease("decision approve p --yes")
    second.run_qlease("decision submit p")
    for agent in (pilot, enforcing):
        wait_until(
            lambda: agent.check_surroundings(["stranger"])["speed_limit_m_s"] == 0.1,  # noqa: B023
            "the robot enforces the new policy",
        )
    for process in (pilot, *site.gateways):
        process.kill_process()
    pilot.start_process()
    wait_until(pilot.get_status, "the agent answers")
    assert pilot.send_request("get_motion")["mode"] == "conservative"
    assert pilot.get_status()["is_pilot_ended"]
