"""An agent downloads its site's grant table, stores it, and replaces a damaged one."""

import time

from .harness import Agent, Cluster, wait_until
from .harness.network import drop_packets


def get_table_version(agent: Agent) -> int | None:
    version: int | None = agent.get_status()["grant_table_version"]
    return version


def wait_for_download(agent: Agent) -> None:
    """The path of the first peer pays for the table of this small site."""
    wait_until(
        lambda: agent.has_full_speed(["amr-2"]) and get_table_version(agent), "the grant table", 15
    )


def test_table_survives_restart_and_damage(site: Cluster) -> None:
    agent, _, _ = site.start_agents("amr-1", "amr-2", "amr-3")
    wait_for_download(agent)
    version = get_table_version(agent)
    agent.stop_process()
    agent.start_process()
    agent.wait_for_lease()
    assert get_table_version(agent) == version

    wait_until(lambda: agent.has_full_speed(["amr-2"]), "trust from the table")
    site.submit_change("robot revoke amr-3")
    wait_until(lambda: agent.get_status()["site_version"] > version, "the next version")

    table_file = agent.state_directory / "grant-table.bin"
    for is_truncated in (False, True):
        agent.stop_process()
        data = table_file.read_bytes()
        table_file.write_bytes(data[:-1] if is_truncated else data.replace(b"amr-2", b"amr-9"))
        agent.start_process()
        agent.wait_for_lease()
        assert get_table_version(agent) is None
        wait_for_download(agent)
        assert get_table_version(agent) == agent.get_status()["site_version"]


def test_start_uses_the_stored_zone_names_and_updates_the_table(site: Cluster) -> None:
    agent, _ = site.start_agents("amr-1", "amr-2")
    wait_for_download(agent)
    wait_until(lambda: agent.has_full_speed(["amr-2"]), "the zone names")
    agent.stop_process()
    site.import_robots([f"amr-{index}" for index in range(3, 40)])
    time.sleep(3.5)  # The first lease has the headers of the last 3 s.
    # Only documents have small fragments of full size.
    for gateway in site.gateways:
        drop_packets(f"udp sport {gateway.port} udp length 1208 @th,72,8 0x40")
    agent.start_process()
    agent.wait_for_lease()
    wait_until(lambda: agent.has_full_speed(["amr-2"]), "full speed with the stored names")
    wait_until(
        lambda: get_table_version(agent) == agent.get_status()["site_version"],
        "the table's changes",
    )
