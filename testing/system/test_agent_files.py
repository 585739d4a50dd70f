"""The agent's configuration, state directory and socket."""

import itertools
import shutil

import pytest

from .harness import (
    Agent,
    Cluster,
    assert_holds,
    poll_until,
    run_command,
    update_config,
    wait_until,
)
from .harness.network import block_gateways
from .harness.sites import move_agent, read_site_file


def get_conservative_speed(agent: Agent) -> float:
    agent.close_connection()
    assert agent.send_request("get_motion")
    return float(agent.greeting["conservative_speed_m_s"])


@pytest.mark.parametrize("damage", ["truncated", "missing"])
def test_moved_robot_survives_loss_of_site_file(two_sites: Cluster, damage: str) -> None:
    (agent,) = two_sites.start_agents("amr-1")
    move_agent(two_sites, agent, "south")
    agent.wait_for_lease()
    block_gateways(two_sites.gateway_addresses["north"])
    agent.kill_process()
    site_file = agent.state_directory / "sites.toml"
    if damage == "truncated":
        site_file.write_text("")
    else:
        site_file.unlink()
    agent.start_process()
    wait_until(agent.has_full_speed, "full speed", 25)


def test_doctor_as_root_reports_agent_storage_error(shared_cluster: Cluster) -> None:
    (agent,) = shared_cluster.enrol_agents("read-only-state")
    agent.state_directory.chmod(0o500)
    # The agent has no capabilities, as under its systemd unit.
    agent.command[:0] = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
    agent.start_process()
    agent.wait_for_lease()
    wait_until(lambda: agent.get_status().get("storage_error"), "storage_error")
    program = shared_cluster.agent_program
    result = run_command(program, "doctor", "--config", agent.config_file, check=False)
    assert "Permission denied" in result.stdout


def test_full_state_directory_is_reported_at_gateway_change(cluster: Cluster) -> None:
    old_gateway, new_gateway = cluster.create_gateways(2)
    cluster.submit_change("site set-gateways north --skip-check", old_gateway.address)
    for gateway in old_gateway, new_gateway:
        gateway.start_process()
    options = "--gateway", old_gateway.address, "--trust-bundle", str(cluster.trust_bundle_file)
    (agent,) = cluster.enrol_agents("amr-1", options=options)
    cluster.sandbox.mount_small_disk(agent.state_directory, 1024)
    agent.start_process()
    agent.wait_for_lease()
    assert new_gateway.address not in wait_until(lambda: read_site_file(agent), "the directory")
    cluster.sandbox.fill_disk(agent.state_directory)
    cluster.submit_change("site set-gateways north", new_gateway.address)
    wait_until(lambda: agent.get_status().get("storage_error"), "storage_error", 70, 0.5)
    wait_until(lambda: new_gateway.address in str(agent.get_status()), "the new gateway")


def test_failed_reload_is_retried(shared_cluster: Cluster) -> None:
    (agent,) = shared_cluster.start_agents("reloaded")
    robot = {"conservative_speed_m_s": 0.1}
    update_config(agent.config_file, trust_bundle_file="new-bundle.toml", robot=robot)
    agent.wait_for_log("new-bundle.toml")
    assert get_conservative_speed(agent) != 0.1
    shutil.copy(agent.directory / "trust-bundle.toml", agent.directory / "new-bundle.toml")
    wait_until(lambda: get_conservative_speed(agent) == 0.1, "the reload", 20)


def test_gateway_outage_delays_no_reload(two_sites: Cluster) -> None:
    (agent,) = two_sites.start_agents("amr-1")
    wait_until(lambda: read_site_file(agent), "the gateway directory")
    block_gateways(gateway.address for gateway in two_sites.gateways)
    speeds = (round(0.1 + index % 100 / 1000, 3) for index in itertools.count())

    def change_speed() -> bool:
        speed = next(speeds)
        update_config(agent.config_file, robot={"conservative_speed_m_s": speed})
        return bool(poll_until(lambda: get_conservative_speed(agent) == speed, 1.2, 0.02))

    assert_holds(change_speed, "a reload takes at most 1.2 s", 20, 0)


def test_agent_is_reachable_after_its_socket_is_deleted(shared_cluster: Cluster) -> None:
    (agent,) = shared_cluster.start_agents("unlinked")
    agent.close_connection()
    agent.socket_path.unlink()

    def is_reachable() -> bool:
        # The systemd unit has Restart=always.
        if not agent.is_running():
            agent.start_process()
        return bool(agent.get_status())

    wait_until(is_reachable, "a new connection", 35, 0.5)


def test_rejected_relay_request_starts_no_datagram_stream(shared_cluster: Cluster) -> None:
    (agent,) = shared_cluster.start_agents("relay")
    address = shared_cluster.gateways[0].address
    response = agent.send_request("relay_datagram", address=address, payload="00" * 2000)
    assert response["type"] == "error"

    def read_deadline_us() -> int:
        response = agent.send_request("get_motion")
        assert response["type"] == "motion"
        return response.get("valid_until_us") or 0

    # The extension is longer than a lease, so the agent has received a datagram in between.
    first_deadline_us = wait_until(read_deadline_us, "a lease")
    wait_until(lambda: read_deadline_us() > first_deadline_us + 4_000_000, "renewals")
