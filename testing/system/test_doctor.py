"""What `qlease doctor` says about gateways and join tokens."""

import json
from pathlib import Path
from typing import Any

from .harness import Cluster, Console, update_config, wait_until


def run_doctor(cluster: Cluster, config_file: Path | None = None) -> Any:
    return cluster.read_json("doctor", config_file or cluster.config_file, check=False)


def test_ports_of_running_gateway_pass_without_quorum(cluster: Cluster) -> None:
    (gateway,) = cluster.start_gateways(1)
    for replica in cluster.replicas[:3]:
        replica.kill_process()
    wait_until(lambda: not gateway.is_ready(), "the gateway has no certificate")
    for _ in range(3):
        checks = run_doctor(cluster, gateway.config_file)
        results = {check["result"] for check in checks if check["name"].startswith(("TCP", "UDP"))}
        assert results <= {"ok", "warning"}, checks
    assert gateway.is_running()


def test_token_of_removed_key_is_reported_after_its_name_is_reused(cluster: Cluster) -> None:
    def has_token_warning() -> bool:
        return any(token["id"] in check["details"] for check in run_doctor(cluster))

    cluster.start_gateways(1)
    eva = cluster.add_operator("eva", "--site=north", role="site-operator")
    eva.submit_change("robot join-token create --site north --zone dock --out token")
    (token,) = cluster.read_json("robot join-token list")
    cluster.submit_change("operator remove eva")
    assert has_token_warning()
    key_file = cluster.create_operator("new").config_file.with_name("operator.pub")
    cluster.submit_change("operator add eva --role viewer --public-key", key_file)
    assert cluster.read_json("robot join-token list")[0]["state"] == "usable"
    assert has_token_warning()


def test_published_address_without_gateway_is_a_warning(cluster: Cluster) -> None:
    def list_results() -> list[str]:
        return [check["result"] for check in run_doctor(cluster) if ":7599" in check["name"]]

    cluster.start_gateways(1)
    cluster.submit_change("site set-gateways north 127.0.0.1:7599 --skip-check")
    wait_until(lambda: list_results() == ["warning"], "doctor warns")


def test_gateways_of_swapped_sites_are_a_problem(cluster: Cluster) -> None:
    def has_gateway_problem() -> bool:
        problems = [check for check in run_doctor(cluster) if check["result"] != "ok"]
        return any(address in json.dumps(problems) for address in (north.address, south.address))

    cluster.create_site("south")
    cluster.import_robots(["amr-1"])
    cluster.import_robots(["amr-2"], "south")
    assert len({site["version"] for site in cluster.read_json("site list")}) == 1
    (north,), (south,) = cluster.start_gateways(1), cluster.start_gateways(1, "south")
    wait_until(lambda: not has_gateway_problem(), "doctor passes the correct configuration")
    update_config(
        cluster.config_file, gateways={"north": [south.address], "south": [north.address]}
    )
    assert has_gateway_problem()


def test_published_gateways_replace_a_missing_table(cluster: Cluster) -> None:
    cluster.start_gateways(1)
    cluster.submit_change("site set-gateways")
    cluster.start_agents("amr-1")
    operator = cluster.copy_operator("bare", gateways={})

    def list_findings() -> list[str]:
        return [
            finding["code"] for finding in operator.read_json("robot explain amr-1")["findings"]
        ]

    wait_until(
        lambda: not {"no_gateway", "no_report"} & set(list_findings()), "the robot's report is read"
    )
    operator.run_qlease("lease fetch amr-1 --out lease")
    assert "are missing" not in str(
        operator.read_json("robot explain amr-1 --contacts")["exposure"]
    )
    checks = {check["name"]: check["result"] for check in run_doctor(cluster, operator.config_file)}
    assert "site north" not in checks
    assert [result for name, result in checks.items() if name.startswith("published gateway")] == [
        "ok"
    ]
    console = Console(operator)
    wait_until(
        lambda: console.call_api("/robots")[1]["robots"][0]["mode"] == "normal", "the mode is known"
    )
