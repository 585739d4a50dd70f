"""Real agents against `qlease dev`, driven from C and from Python."""

import math
import subprocess
import sys
import time

import pytest
import qlease
from harness import (
    C_BUILD_DIRECTORY,
    REPOSITORY,
    SITE,
    Agent,
    Workspace,
    establish_trust,
    read_boot_time,
    wait_until,
)

PYTHON_EXAMPLES = REPOSITORY / "bindings/python/examples"
REVOCATION_BOUND_S = 2.5
LEASE_DURATION_S = 3.0

Pair = tuple[Agent, Agent]


@pytest.fixture
def agents(workspace: Workspace) -> Pair:
    return workspace.start_agent(), workspace.start_agent()


def test_examples_trust_each_other_until_a_revocation(workspace: Workspace, agents: Pair) -> None:
    first, second = agents
    c_example = workspace.start_program(
        C_BUILD_DIRECTORY / "check_peer", first.socket_path, second.robot_id, 0
    )
    python_example = workspace.start_program(
        sys.executable, PYTHON_EXAMPLES / "check_peer.py", second.socket_path, first.robot_id, 0
    )
    wait_until(lambda: c_example.read_last_line() == "speed_limit=inf peer=trusted")
    wait_until(lambda: python_example.read_last_line() == "speed_limit=inf peer=trusted")

    workspace.revoke_robot(second.robot_id)
    bound = read_boot_time() + REVOCATION_BOUND_S
    while read_boot_time() < bound + 0.5:
        assert first.client.check_peer(second.robot_id, 0).valid_until <= bound
        time.sleep(0.005)
    wait_until(lambda: c_example.read_last_line() == "speed_limit=inf peer=grant_removed")
    wait_until(lambda: python_example.read_last_line() == "speed_limit=0.3 peer=no_certificate")


def test_client_of_a_frozen_agent_keeps_the_deadlines_and_recovers(
    workspace: Workspace, agents: Pair
) -> None:
    frozen, peer = agents
    revoked, client = workspace.start_agent(), frozen.client
    establish_trust(frozen, peer)
    establish_trust(frozen, revoked)

    frozen.program.pause_process()
    frozen_at = read_boot_time()
    workspace.revoke_robot(revoked.robot_id)
    assert (
        client.check_peer(revoked.robot_id, 0).valid_until <= read_boot_time() + REVOCATION_BOUND_S
    )
    deadline = client.get_motion().valid_until
    assert deadline <= frozen_at + LEASE_DURATION_S
    wait_until(lambda: read_boot_time() > deadline)
    assert (client.get_motion().speed_limit_m_s, client.get_motion().reason) == (
        0.3,
        "agent_unavailable",
    )
    assert not client.check_peer(revoked.robot_id, 0)
    with pytest.raises(qlease.AgentUnavailableError, match="timed out"):
        client.export_lease()

    frozen.program.resume_process()
    wait_until(lambda: client.check_peer(peer.robot_id, 0))
    assert client.get_motion().speed_limit_m_s == math.inf
    assert not client.check_peer(revoked.robot_id, 0)


def test_restarted_agent_reuses_its_pair_key_at_a_new_address(
    workspace: Workspace, agents: Pair
) -> None:
    first, second = agents
    establish_trust(first, second)
    first.program.stop_process()
    wait_until(lambda: first.client.get_motion().reason == "agent_unavailable")
    wait_until(lambda: not second.client.check_peer(first.robot_id, 0))
    workspace.start_agent(first.robot_id)
    wait_until(lambda: first.client.check_peer(second.robot_id, 0))
    wait_until(lambda: second.client.check_peer(first.robot_id, 0))
    assert workspace.read_agent_json("status", first.robot_id)["key_exchange_count"] == 0


def test_agents_trust_peers_that_renew_through_any_gateway(workspace: Workspace) -> None:
    # Each agent renews through one of two gateways at random.
    first, *others = (workspace.start_agent() for _ in range(8))
    for other in others:
        establish_trust(first, other)


def test_python_surroundings_are_limited_within_the_bound_after_a_revocation(
    workspace: Workspace, agents: Pair
) -> None:
    client, peer_id = agents[0].client, agents[1].robot_id
    wait_until(lambda: client.check_surroundings("zone-0", [peer_id]).speed_limit_m_s == math.inf)
    with pytest.raises(ValueError, match='zone "absent" is unknown'):
        client.check_surroundings("absent", [])
    with pytest.raises(ValueError, match=r"approaching\[0\]"):
        client.check_surroundings("zone-0", (), approaching=["a/b"])
    with pytest.raises(TypeError):
        client.check_surroundings("zone-0", peer_id)

    workspace.revoke_robot(peer_id)
    bound = read_boot_time() + REVOCATION_BOUND_S
    while (result := client.check_surroundings("zone-0", [peer_id])).speed_limit_m_s == math.inf:
        assert result.valid_until <= bound
        time.sleep(0.005)
    assert result.speed_limit_m_s == client.conservative_speed_m_s == 0.3

    def list_untrusted() -> list[tuple[str | None, str]]:
        result = client.check_surroundings("zone-0", [peer_id, None])
        return [(item.robot_id, item.reason) for item in result.untrusted]

    wait_until(lambda: list_untrusted() == [(peer_id, "grant_removed"), (None, "unidentified")])


def test_c_api(agents: Pair) -> None:
    first, second = agents
    trust_bundle = first.socket_path.with_name("trust-bundle.toml")
    subprocess.run(
        [
            C_BUILD_DIRECTORY / "api_test",
            first.socket_path,
            first.robot_id,
            second.socket_path,
            second.robot_id,
            trust_bundle,
            SITE,
        ],
        check=True,
    )


def test_python_message_verifies_once_and_only_in_an_admitted_zone(agents: Pair) -> None:
    sender, receiver = agents
    establish_trust(sender, receiver)
    payload = bytes(65536)
    authenticator = sender.client.authenticate_message(receiver.robot_id, payload)
    with pytest.raises(qlease.RejectedError, match="not admitted"):
        receiver.client.verify_message(sender.robot_id, 1, payload, authenticator)
    assert receiver.client.verify_message(sender.robot_id, 0, payload, authenticator)
    with pytest.raises(qlease.RejectedError, match="duplicate"):
        receiver.client.verify_message(sender.robot_id, 0, payload, authenticator)


def test_python_invalid_arguments_raise_exceptions(workspace: Workspace) -> None:
    client = workspace.start_agent().client
    with pytest.raises(qlease.AgentUnavailableError, match="absent"):
        qlease.Client(workspace.directory / "absent")
    with pytest.raises(ValueError, match="trust_bundle_path"):
        qlease.LeaseVerifier(workspace.directory / "absent", SITE)
    with pytest.raises(TypeError):
        client.check_peer(None, 0)
    with pytest.raises(OverflowError):
        client.check_peer("peer", -1)
    with pytest.raises(ValueError, match="robot_id"):
        client.begin_contact("a/b")
    with pytest.raises(ValueError, match="address"):
        client.begin_contact("peer", "no address")
    with pytest.raises(ValueError, match="65537 bytes"):
        client.authenticate_message("peer", bytes(65537))
    with pytest.raises(ValueError, match="authenticator"):
        client.verify_message("peer", 0, b"", bytes(23))
    with pytest.raises(qlease.NotReadyError, match="no contact"):
        client.authenticate_message("peer", b"")


def test_lease_is_valid_only_for_its_site_and_zone(workspace: Workspace) -> None:
    agent = workspace.start_agent()
    trust_bundle = agent.socket_path.with_name("trust-bundle.toml")
    for site, zone, expected in [("south", 0, "expected site"), (SITE, 1, "not admitted")]:
        with pytest.raises(qlease.RejectedError, match=expected):
            qlease.LeaseVerifier(trust_bundle, site).verify_lease(agent.client.export_lease(), zone)


def test_lift_checks_entry_and_always_permits_exit(workspace: Workspace) -> None:
    agent = workspace.start_agent()
    lease_path = workspace.directory / "lease"
    command = [
        sys.executable,
        PYTHON_EXAMPLES / "lift_controller.py",
        agent.socket_path.with_name("trust-bundle.toml"),
        SITE,
        "0",
    ]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as lift:

        def send_command(line: str) -> str:
            print(line, file=lift.stdin, flush=True)
            return lift.stdout.readline().strip()

        entry_command = f"enter {agent.robot_id} {lease_path}"
        lease_path.write_bytes(agent.client.export_lease()[:-1])
        assert send_command(entry_command).startswith("denied: cannot decode")
        lease_path.write_bytes(agent.client.export_lease())
        assert send_command(f"enter other {lease_path}").startswith("denied: lease belongs")
        assert send_command(entry_command) == "permitted"
        workspace.revoke_robot(agent.robot_id)
        time.sleep(REVOCATION_BOUND_S)
        assert send_command(f"exit {agent.robot_id}") == "permitted"
        assert "expired" in send_command(entry_command)


def test_forked_child_cannot_use_or_disconnect_the_inherited_client(workspace: Workspace) -> None:
    program = """
import os, signal, sys, qlease
client = qlease.Client(sys.argv[1])
if os.fork() == 0:
    signal.alarm(30)
    try:
        client.export_lease()
    except qlease.AgentUnavailableError as error:
        client = qlease.Client(sys.argv[1])
        os._exit("fork" not in str(error))
    os._exit(1)
assert os.wait()[1] == 0
assert client.get_motion().reason != "agent_unavailable"
client.export_lease()
"""
    socket_path = workspace.start_agent().socket_path
    subprocess.run([sys.executable, "-c", program, socket_path], check=True, timeout=60)
