"""deploy.yml on a running deployment, and both playbooks with other versions of Ansible."""

import re
import time
from pathlib import Path

import pytest

from .harness import Sandbox, wait_until
from .harness.cluster import TARGET_DIRECTORY
from .harness.hosts import NETWORK, Hosts
from .harness.sites import read_site_file

NEW_PORT_SETTING = ", port = 7600"
# A gateway without this file counts as one with another radio protocol.
FORGET_RADIO_PROTOCOL = "rm /etc/ansible/facts.d/qlease_gateway.fact"

pytestmark = pytest.mark.timeout(1500)


@pytest.fixture
def hosts(sandbox: Sandbox) -> Hosts:
    return Hosts(sandbox, replica_count=4)


def test_failed_start_blocks_no_later_run(hosts: Hosts) -> None:
    hosts.run_on_host(1, "systemctl stop qlease-gateway")
    hosts.control_replicas("stop", [2, 3, 4])
    hosts.run_playbook("deploy.yml", f"--limit={NETWORK}.2", qlease_retry_count=1)
    assert "Wait until the service is ready" in hosts.describe_first_failure()
    hosts.control_replicas("start", [3])
    hosts.wait_for_replicas(3)
    assert hosts.run_playbook("deploy.yml", f"--limit=!{NETWORK}.4") == 0


def test_replaced_replica_survives_run_with_old_bundle(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox)
    hosts.replace_replica(7, Path("trust-bundle.toml"))
    hosts.run_playbook("deploy.yml")
    hosts.control_replicas("restart", [7])
    hosts.wait_for_replicas(7, 30)


def test_failed_change_is_reverted(hosts: Hosts) -> None:
    hosts.generate_files(NEW_PORT_SETTING)
    hosts.submit_change(f"site set-gateways north {NETWORK}.1:7500 {NETWORK}.1:7600 --skip-check")
    chain = "chain input { type filter hook input priority 0; th dport 7600-7601 reject; }"
    hosts.run_on_host(1, "nft -f -", input_text=f"table inet firewall {{\n{chain}\n}}\n")
    hosts.run_playbook("deploy.yml", qlease_retry_count=1)
    assert "Wait until the service is ready" in hosts.describe_first_failure()
    hosts.generate_files()
    hosts.run_playbook("deploy.yml")
    assert ":7600" not in hosts.run_on_host(1, "cat /etc/qlease/gateway.toml").stdout


def test_port_change_of_only_gateway_keeps_robots_connected(hosts: Hosts) -> None:
    agent = hosts.start_agent()
    hosts.generate_files(NEW_PORT_SETTING)
    assert hosts.run_playbook("deploy.yml") != 0
    hosts.submit_change(
        re.findall(r"`qlease (site set-gateways [^`{]*)`", hosts.playbook.read_log())[0]
    )
    wait_until(lambda: ":7600" in read_site_file(agent), "the new port", 120)
    assert hosts.run_playbook("deploy.yml") == 0
    # The last lease from the old port ends in this time.
    time.sleep(3)
    agent.wait_for_lease(20)


def test_port_guard_does_not_count_dead_host(hosts: Hosts) -> None:
    hosts.submit_change(f"site set-gateways north {NETWORK}.1:7500 {NETWORK}.2:7500 --skip-check")
    hosts.generate_files(NEW_PORT_SETTING)
    assert hosts.run_playbook("deploy.yml") != 0
    assert "qlease site set-gateways" in hosts.describe_first_failure()
    hosts.wait_for_gateways(1)


def test_gateway_is_added_after_manual_key_replacement(hosts: Hosts) -> None:
    (key,) = hosts.read_json("gateway-key list")["keys"]
    hosts.submit_change("gateway-key withdraw", key["fingerprint"])
    hosts.run_qlease(f"keygen gateway --site north --name {NETWORK}.1 --out-dir new-key")
    hosts.submit_change("gateway-key add new-key/gateway.pub")
    hosts.copy_to_host(1, "new-key/gateway.key", "/etc/qlease/gateway-keys/1/gateway.key")
    hosts.run_on_host(1, "systemctl restart qlease-gateway")
    hosts.wait_for_gateways(1)
    hosts.gateway_hosts.append(2)
    hosts.generate_files()
    assert hosts.run_playbook("deploy.yml") == 0
    hosts.wait_for_gateways(2, 5)


def test_gateway_and_agent_upgrade_together_beside_unreachable_gateway(sandbox: Sandbox) -> None:
    hosts = Hosts(sandbox, replica_count=4, gateway_hosts=(5, 6), host_count=7)
    options = hosts.install_robot(7)
    for host in hosts.gateway_hosts:
        hosts.run_on_host(host, FORGET_RADIO_PROTOCOL)
    hosts.disconnect_host(6)

    def list_invocation_ids() -> list[str]:
        return [
            hosts.run_on_host(host, f"systemctl show qlease-{name} --property InvocationID").stdout
            for host, name in ((5, "gateway"), (7, "agent"))
        ]

    old_gateway_id, old_agent_id = list_invocation_ids()
    hosts.run_playbook("deploy.yml", *options)
    gateway_id, agent_id = list_invocation_ids()
    assert (gateway_id == old_gateway_id) == (agent_id == old_agent_id)


@pytest.mark.parametrize("version", ["2.14.18", "2.22"])
def test_recovery_and_upgrade_with_other_ansible(sandbox: Sandbox, version: str) -> None:
    program = TARGET_DIRECTORY / f"ansible/{version}/bin/ansible-playbook"
    assert program.exists(), "run .ci/install-ansible-versions"
    hosts = Hosts(sandbox, replica_count=4, host_count=5)
    hosts.ansible_program = str(program)
    hosts.import_robots(["amr-1"])
    hosts.delete_data_directories([3, 4])
    for _ in range(2):
        assert hosts.run_playbook("recover.yml") == 0
    assert hosts.confirm_robots() == {"amr-1": "active"}
    options = hosts.install_robot(5)
    hosts.run_on_host(1, FORGET_RADIO_PROTOCOL)
    assert hosts.run_playbook("deploy.yml", *options) == 0
