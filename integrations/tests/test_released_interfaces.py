"""Applications that follow the manual of version 0.2.0."""

import time

from harness import Workspace, wait_until

UNUSED_ADDRESS = "127.0.0.1:9"
# Longer than the lifetime of a key proof and of a nonce.
OBSERVATION_S = 7


def test_one_sided_contact_with_an_address_is_renewed(
    workspace: Workspace,
) -> None:
    observer, peer = (workspace.start_agent(workspace.enrol_robot()) for _ in range(2))
    observer.client.begin_contact(peer.robot_id, UNUSED_ADDRESS)
    wait_until(lambda: observer.client.check_peer(peer.robot_id, 0))
    verdicts = []
    for _ in range(10 * OBSERVATION_S):
        time.sleep(0.1)
        verdicts.append(observer.client.check_peer(peer.robot_id, 0))
    assert all(verdicts)
    assert peer.client.check_peer(observer.robot_id, 0).reason == "no_contact"


def test_messages_verify_throughout_a_contact(workspace: Workspace) -> None:
    sender, receiver = (workspace.start_agent(workspace.enrol_robot()) for _ in range(2))
    receiver.client.begin_contact(sender.robot_id, UNUSED_ADDRESS)
    wait_until(lambda: receiver.client.check_peer(sender.robot_id, 0))
    sender.client.begin_contact(receiver.robot_id, UNUSED_ADDRESS)
    wait_until(lambda: sender.client.check_peer(receiver.robot_id, 0))
    for index in range(10 * OBSERVATION_S):
        payload = bytes([index])
        authenticator = sender.client.authenticate_message(receiver.robot_id, payload)
        time.sleep(0.1)
        assert receiver.client.verify_message(sender.robot_id, 0, payload, authenticator)
