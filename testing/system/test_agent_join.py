"""`qlease-agent join`, which a robot's start script repeats at each boot."""

import json
import time
import tomllib
from pathlib import Path
from typing import Any

from .harness import (
    Agent,
    Cluster,
    drop_packets,
    poll_until,
    remove_packet_filters,
    run_command,
    update_config,
    wait_until,
)
from .harness.network import block_gateways
from .harness.sites import move_agent

AGENT_IP, AGENT_PORT = "127.0.0.9", 7700
LISTEN_OPTION = f"--listen={AGENT_IP}:{AGENT_PORT}"


def create_token(cluster: Cluster, *options: str) -> str:
    """Returns the option that names the new token's file."""
    token_file = Path(cluster.sandbox.create_name("token")).resolve()
    command = "robot join-token create --site north --zone dock --out"
    cluster.submit_change(command, token_file, *options)
    return f"--token-file={token_file}"


def run_join(cluster: Cluster, agent: Agent, *options: str) -> Any:
    return cluster.read_json("agent join", agent.robot_id, "--dir", agent.directory, *options)


def wait_for_join_state(cluster: Cluster, agent: Agent, state: str, *options: str) -> None:
    description = f"join reports the state {state}"
    wait_until(lambda: run_join(cluster, agent, *options)["state"] == state, description, 20, 0.5)


def join_cluster(cluster: Cluster) -> tuple[Agent, str]:
    """Returns the running agent of an approved robot, and its token's option."""
    agent = cluster.create_agent(cluster.sandbox.create_name("amr"))
    token_option = create_token(cluster)
    wait_for_join_state(cluster, agent, "waiting", token_option)
    cluster.submit_change("robot approve", token_option)
    agent.start_process()
    agent.wait_for_lease()
    request_file = agent.state_directory / "join-request.toml"
    wait_until(lambda: not request_file.exists(), "the deletion of the join request")
    return agent, token_option


def move_gateway_addresses(cluster: Cluster) -> None:
    """Makes the gateways reachable for robots only at 127.0.0.3."""
    ports = ", ".join(str(gateway.port) for gateway in cluster.gateways)
    run_command(
        "nft",
        "add table ip move;"
        "add chain ip move old { type filter hook output priority raw; };"
        "add chain ip move new { type nat hook output priority -100; };"
        f"add rule ip move old ip daddr 127.0.0.1 udp dport {{ {ports} }} drop;"
        "add rule ip move new ip daddr 127.0.0.3 dnat to 127.0.0.1",
    )


def list_moved_addresses(cluster: Cluster, site: str) -> list[str]:
    return [address.replace(".0.1:", ".0.3:") for address in cluster.gateway_addresses[site]]


def test_released_robot_joins_its_first_site_after_a_move(two_sites: Cluster) -> None:
    agent, token_option = join_cluster(two_sites)
    move_agent(two_sites, agent, "south")
    agent.stop_process()
    two_sites.submit_change("robot retire", agent.robot_id)
    two_sites.submit_change("robot release", agent.robot_id)
    (agent.state_directory / "robot.key").unlink()
    # The robot has no radio link yet, so only the running agent can deliver the request.
    block_gateways(two_sites.gateway_addresses["north"])
    key_hash = run_join(two_sites, agent, token_option)["key_hash"]
    remove_packet_filters()
    agent.start_process()
    wait_until(
        lambda: key_hash in json.dumps(two_sites.read_json("robot waiting", token_option)),
        "the new key's request",
        25,
        0.5,
    )
    wait_until(lambda: agent.get_status()["setup"]["is_waiting_for_approval"], "the agent's status")
    # A gateway may still hold the request of the retired key.
    two_sites.submit_change("robot approve", f"{agent.robot_id}={key_hash}", token_option)
    agent.wait_for_lease()


def test_moved_robot_is_reported_as_enrolled(two_sites: Cluster) -> None:
    agent, token_option = join_cluster(two_sites)
    move_agent(two_sites, agent, "south")
    # The site that it left may list the grant a little longer.
    poll_until(lambda: run_join(two_sites, agent, token_option)["state"] == "waiting", 3, 0.5)
    wait_for_join_state(two_sites, agent, "enrolled", token_option)


def test_repetition_succeeds_on_full_disk(site: Cluster) -> None:
    agent, token_option = site.create_agent("amr-1"), create_token(site)
    site.sandbox.mount_small_disk(agent.directory)
    run_join(site, agent, token_option)
    site.submit_change("robot approve", token_option)
    site.sandbox.fill_disk(agent.directory)
    run_join(site, agent, token_option)
    agent.start_process()
    agent.wait_for_lease()


def test_request_is_sent_from_listen_port(site: Cluster) -> None:
    drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    wait_for_join_state(
        site, site.create_agent("amr-1"), "waiting", create_token(site), LISTEN_OPTION
    )


def test_join_and_doctor_work_behind_port_filter(site: Cluster) -> None:
    drop_packets(f"ip saddr {AGENT_IP} udp sport != {AGENT_PORT}")
    (agent,) = site.start_agents("amr-1", options=[LISTEN_OPTION])

    def has_lease_from_each_gateway() -> bool:
        result = run_command(
            site.agent_program, "doctor", "--config", agent.config_file, check=False
        )
        return result.stdout.count("gives this robot a valid lease") == len(site.gateways)

    wait_until(has_lease_from_each_gateway, "doctor beside the agent", 40)
    wait_for_join_state(site, agent, "enrolled", create_token(site))
    agent.kill_process()
    wait_until(has_lease_from_each_gateway, "doctor without the agent", 40)


def test_only_a_new_token_replaces_the_trust_bundle(shared_cluster: Cluster) -> None:
    agent, token_option = join_cluster(shared_cluster)
    agent.kill_process()
    # A recovery gives the robot the bundle of another cluster.
    bundle_file = agent.directory / "trust-bundle.toml"
    former_bundle = bundle_file.read_text()
    cluster_id = tomllib.loads(former_bundle)["bundle"]["cluster"]
    new_bundle = former_bundle.replace(cluster_id, cluster_id[::-1])
    bundle_file.write_text(new_bundle)
    run_join(shared_cluster, agent, token_option)
    assert bundle_file.read_text() == new_bundle
    run_join(shared_cluster, agent, create_token(shared_cluster))
    assert bundle_file.read_text() == former_bundle


def test_damaged_request_of_expired_token_is_no_enrolment(shared_cluster: Cluster) -> None:
    agent = shared_cluster.create_agent("unapproved")
    token_option = create_token(shared_cluster, "--expires-in=15s")
    run_join(shared_cluster, agent, token_option)
    (agent.state_directory / "join-request.toml").write_text("")
    time.sleep(17)
    options = token_option, "--dir", agent.directory, "--output=json"
    result = run_command(
        shared_cluster.agent_program, "join", agent.robot_id, *options, check=False
    )
    assert result.returncode != 0 or '"enrolled"' not in result.stdout


def test_repetition_keeps_edited_gateways(site: Cluster) -> None:
    agent, token_option = site.create_agent("amr-1"), create_token(site)
    run_join(site, agent, token_option)
    site.submit_change("robot approve", token_option)
    move_gateway_addresses(site)
    update_config(agent.config_file, gateways=list_moved_addresses(site, "north"))
    run_join(site, agent, token_option)
    agent.start_process()
    agent.wait_for_lease(30)


def test_offline_repetition_keeps_edited_site(two_sites: Cluster) -> None:
    agent, token_option = join_cluster(two_sites)
    agent.kill_process()
    two_sites.submit_change("robot move --to-site south --to-zone dock", agent.robot_id)
    addresses = list_moved_addresses(two_sites, "south")
    update_config(agent.config_file, site="south", gateways=addresses)
    move_gateway_addresses(two_sites)
    block_gateways(gateway.address for gateway in two_sites.gateways)
    for _ in range(2):
        run_join(two_sites, agent, token_option)
    remove_packet_filters()
    agent.start_process()
    agent.wait_for_lease(20)
    assert tomllib.loads(agent.config_file.read_text())["site"] == "south"


def test_revoked_robot_is_not_reported_as_waiting(shared_cluster: Cluster) -> None:
    agent, token_option = join_cluster(shared_cluster)
    shared_cluster.submit_change("robot revoke", agent.robot_id)
    wait_until(lambda: not agent.has_lease(), "the end of the lease")
    agent.kill_process()
    run_join(shared_cluster, agent, token_option)
    agent.start_process()
    wait_until(lambda: agent.send_request("get_motion").get("reason") == "no_grant", "no_grant")
    # In this time, a gateway answers the agent's join request.
    time.sleep(5)
    status = shared_cluster.run_qlease("agent status --config", agent.config_file).stdout
    lease_row = next(line for line in status.splitlines() if line.startswith("lease"))
    names_revocation = "it is revoked" in lease_row and "robot explain" in lease_row
    assert names_revocation or "robot approve" not in lease_row, lease_row


def test_approval_asks_gateway_that_operator_config_lacks(site: Cluster) -> None:
    agent, token_option = site.create_agent("amr-1"), create_token(site)
    update_config(site.config_file, gateways={"north": [site.gateways[0].address]})
    block_gateways([site.gateways[0].address])
    wait_for_join_state(site, agent, "waiting", token_option)
    wait_until(
        lambda: "amr-1" in site.run_qlease("robot waiting", token_option).stdout, "the request", 20
    )
    site.submit_change("robot approve", token_option)
    agent.start_process()
    agent.wait_for_lease()
