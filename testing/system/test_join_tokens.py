"""Join tokens, and the approval of the robots that hold one."""

import re
from pathlib import Path

import pytest

from .harness import Cluster, TcpProxy, wait_until
from .harness.submission import ProxiedOperator, get_robot_status

CREATION = "robot join-token create --site north --zone dock --count 2 --out"
APPROVAL = "robot approve --token-file token"


def get_token_state(cluster: Cluster) -> str:
    return str(cluster.read_json("robot join-token list")[0]["state"])


@pytest.mark.parametrize(
    ("changes", "second_id"),
    [(["retire"], "new-2"), (["retire", "release"], "new-2"), (["retire", "release"], "new-1")],
    ids=["retired", "released", "replaced"],
)
def test_removed_robot_counts_once(cluster: Cluster, changes: list[str], second_id: str) -> None:
    cluster.create_gateways(1)[0].start_process()
    cluster.gateways[0].wait_for_readiness()
    cluster.submit_change(CREATION, "token")
    cluster.run_qlease("agent join new-1 --token-file token --dir first")
    cluster.submit_change(APPROVAL)
    for change in changes:
        cluster.submit_change(f"robot {change} new-1")
    cluster.run_qlease(f"agent join {second_id} --token-file token --dir second")
    cluster.submit_change(APPROVAL, check=False)
    assert get_robot_status(cluster, second_id) == "active"


def test_contested_id_does_not_hide_excess_robots(site: Cluster) -> None:
    site.submit_change(CREATION, "token")
    for index, robot_id in enumerate(["new-1", "new-2", "extra-1", "new-2"]):
        agent = site.create_agent(f"agent-{index}")
        site.run_qlease(f"agent join {robot_id} --token-file token --dir", agent.directory)
        agent.start_process()
    wait_until(lambda: len(site.read_json("robot waiting --token-file token")) == 4, "the requests")
    site.submit_change(APPROVAL, check=False)
    assert site.get_robot_statuses() == {}


def test_token_whose_file_cannot_be_written_is_named(site: Cluster) -> None:
    site.sandbox.mount_small_disk(Path("disk"))
    site.sandbox.fill_disk(Path("disk"))
    result = site.submit_change(CREATION, "disk/token", check=False)
    assert "No space left" in result.stderr
    for token in site.read_json("robot join-token list"):
        assert token["state"] != "usable" or token["id"] in result.stdout + result.stderr


def test_removal_of_author_suggests_a_working_command(site: Cluster) -> None:
    site.add_operator("eva").submit_change(CREATION, "token")
    warnings = site.submit_change("operator remove eva").stderr
    (command,) = re.findall(r"`qlease (robot join-token revoke .*?)`", warnings)
    site.run_qlease(command, "--timeout=60")
    assert get_token_state(site) == "revoked"


class ReceiptProxy(TcpProxy):
    """Drops every request after it has delivered a receipt."""

    has_failed = False

    def filter_bytes(self, data: bytes, is_response: bool, connection_age_s: float) -> bytes:
        # A receipt has a signature of 2,420 bytes, and follows the receipt delay of 700 ms.
        self.has_failed |= is_response and len(data) > 2420 and connection_age_s > 0.6
        return b"" if self.has_failed and not is_response else data


def test_applied_revocation_is_not_reported_as_unsent(site: Cluster) -> None:
    site.submit_change(CREATION, "token")
    proxied = ProxiedOperator(site, create_proxy=ReceiptProxy)
    result = proxied.run_qlease(
        "robot join-token revoke --token-file token --yes --timeout 4", check=False
    )
    assert result.returncode != 5 or get_token_state(site) != "revoked"
