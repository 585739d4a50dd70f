"""Checks of detections through Python, and the lifts that build on them, against `qlease dev`."""

import math
import time

import pytest
import qlease
from harness import SITE, Agent, Workspace, check_scan, wait_until


def list_matches(result: qlease.DetectionResult) -> list[tuple[str | None, str | None]]:
    return [(match.robot_id, match.reason) for match in result.matches]


def test_library_matches_without_waiting_for_its_agent(workspace: Workspace) -> None:
    observer, peer = (workspace.start_agent() for _ in range(2))
    detections = [qlease.Detection(2, 0, 0.04), qlease.Detection(1, 1, 0.1, "person")]

    def check_peer() -> qlease.DetectionResult:
        check_scan(peer, 2)
        return check_scan(observer, 0, detections)

    result = wait_until(lambda: result if all((result := check_peer()).matches[:1]) else None)
    assert list_matches(result) == [(peer.robot_id, None), (None, "not_a_robot")]
    assert (result.speed_limit_m_s, result.reason) == (math.inf, None)
    for invalid in ([qlease.Detection(math.nan, 0, 0.04)], detections * 129):
        with pytest.raises(ValueError, match="detections"):
            check_scan(observer, 0, invalid)
    with pytest.raises(ValueError, match="object_class"):
        qlease.Detection(0, 0, 0.04, "pallet")
    observer.program.pause_process()
    wait_until(lambda: list_matches(check_peer())[0] == (None, "unmatched"))
    assert [match.is_limiting for match in check_peer().matches] == [True, False]


def test_lift_admits_only_the_robot_at_its_door(workspace: Workspace) -> None:
    lift, robot = (workspace.start_agent() for _ in range(2))

    def find_robot_at_door(robot_x: float) -> str | None:
        check_scan(robot, robot_x)
        (match,) = check_scan(lift, 0, [qlease.Detection(1, 0, 0.04)]).matches
        return match.robot_id if match.is_trusted else None

    assert wait_until(lambda: find_robot_at_door(1)) == robot.robot_id
    # Whatever the body at the door copies or relays, the admitted robot is 2 m behind it.
    wait_until(lambda: find_robot_at_door(3) is None)
    deadline = time.monotonic() + 2
    wait_until(lambda: find_robot_at_door(3) or time.monotonic() > deadline)
    assert time.monotonic() > deadline


def test_offline_reader_admits_only_the_holder_at_its_door(workspace: Workspace) -> None:
    robot, impostor = (workspace.start_agent() for _ in range(2))
    verifier = qlease.LeaseVerifier(robot.socket_path.with_name("trust-bundle.toml"), SITE)
    public_key, door = robot.client.export_public_key(), qlease.Door("floor-1", 1, 0, 0.5)

    def request_entry(responder: Agent, x: float, zone: int = 0) -> str:
        challenge = verifier.challenge_holder(public_key)
        check_scan(responder, x)
        response = responder.client.answer_holder_challenge(challenge.message)
        with pytest.raises(qlease.RejectedError, match="holder"):
            verifier.challenge_holder(public_key).verify_response(response, zone, door)
        try:
            return challenge.verify_response(response, zone, door).robot_id
        except qlease.RejectedError as error:
            with pytest.raises(qlease.RejectedError, match="already answered"):
                challenge.verify_response(response, zone, door)
            return str(error)

    wait_until(lambda: request_entry(robot, 1) == robot.robot_id)
    wait_until(lambda: "not within the radius" in request_entry(robot, 3))
    wait_until(lambda: "not admitted to zone" in request_entry(robot, 1, zone=1))
    assert "holder" in request_entry(impostor, 1)
    with pytest.raises(qlease.RejectedError):
        verifier.challenge_holder(public_key).verify_response(robot.client.export_lease(), 0, None)

    def verify_delayed_response(delay_s: float) -> str:
        check_scan(robot, 1)
        time.sleep(0.05)
        challenge = verifier.challenge_holder(public_key)
        response = robot.client.answer_holder_challenge(challenge.message)
        time.sleep(delay_s)
        try:
            return challenge.verify_response(response, 0, door).robot_id
        except qlease.RejectedError as error:
            return str(error)

    wait_until(lambda: verify_delayed_response(0) == robot.robot_id)
    wait_until(lambda: "can have left" in verify_delayed_response(0.6))

    challenge = verifier.challenge_holder(public_key)
    response = robot.client.answer_holder_challenge(challenge.message)
    workspace.revoke_robot(robot.robot_id)
    time.sleep(2.5)
    with pytest.raises(qlease.RejectedError, match="expired"):
        challenge.verify_response(response, 0, None)
    with pytest.raises(qlease.NotReadyError):
        request_entry(robot, 1)
