"""The end, the hourly limit and the readable sites of an operator's key (R16)."""

import json
import os
import time
from datetime import UTC, datetime
from pathlib import Path

from .harness import Cells, Cluster, Operator, wait_until
from .harness.console import Console


def has_reports(operator: Operator, port: int) -> bool:
    output = operator.run_qlease("doctor --timeout=3", operator.config_file, check=False).stdout
    lines = [line for line in output.splitlines() if f"gateway 127.0.0.1:{port}" in line]
    assert lines, output
    return "withheld" not in lines[0]


def test_hourly_limit_refuses_names_who_can_go_on_and_raises_an_alert(cluster: Cluster) -> None:
    cluster.import_robots([f"amr-{index}" for index in range(6)])
    detector = cluster.add_operator("ids", "--site=north", "--robots-per-hour=2", role="responder")
    cluster.add_operator("lead", "--site=north", role="responder")
    console = Console(cluster)

    result = detector.submit_change("robot revoke --site north", check=False)
    assert result.returncode == 3
    assert "limit of 2 robots an hour" in result.stderr
    assert "Without a limit: admin, lead" in result.stderr
    assert detector.submit_change(
        "robot remove-zones amr-5 --from-zone dock", check=False
    ).returncode
    assert list(cluster.get_robot_statuses().values()) == ["revoked"] * 2 + ["active"] * 4
    assert "operator ids has refused 5" in cluster.read_json("status")["alerts"][0]
    assert {"scope": "hour", "name": "ids", "count": 2, "limit": 2} in cluster.read_json(
        "limit list"
    )
    metric = 'qlease_replica_limit_refusals{operator="ids"}'
    wait_until(lambda: cluster.replicas[0].read_metric(metric) == 5, "the metric counts them")
    wait_until(lambda: console.call_api("/overview")[1]["alerts"], "the console has the alert")

    cluster.submit_change("limit reset --operator ids")
    detector.submit_change("robot revoke amr-2 amr-3")
    cluster.submit_change("operator set-limits ids --robots-per-hour unlimited")
    detector.submit_change("robot revoke amr-4 amr-5")
    assert cluster.read_json("status")["alerts"] == []


def test_key_ends_at_replicas_and_gateways_and_is_extended(site: Cluster) -> None:
    site.import_robots(["amr-1"])
    contractor = site.add_operator("contractor", "--site=north", "--until=2d", role="site-operator")
    site.submit_change("robot set-end amr-1 --until 3d")
    alerts = " ".join(site.read_json("status")["alerts"])
    assert "key of operator contractor ends" in alerts
    assert "(grants: 1, admissions: 0)" in alerts
    for metric in 'operators{operator="contractor"}', 'grants{site="north"}':
        name = f"qlease_replica_ending_{metric}"
        wait_until(lambda: site.replicas[0].read_metric(name) == 1, f"{name} is 1")  # noqa: B023
    # `doctor` skips the gateways if the replicas refuse its key, so this copy reaches no replica.
    addresses = [f"127.0.0.1:{7700 + index}" for index in range(7)]
    isolated = contractor.copy_operator("isolated", replica_addresses=addresses)
    wait_until(lambda: has_reports(isolated, 7500), "the gateway accepts the key")

    site.submit_change("operator set-limits contractor --until 3s")
    wait_until(
        lambda: "reached its end time" in contractor.run_qlease("robot list", check=False).stderr,
        "the replicas refuse the key",
    )
    assert contractor.submit_change("robot admit amr-1 --to-zone aisle", check=False).returncode
    wait_until(lambda: not has_reports(isolated, 7500), "the gateway refuses the key")
    site.submit_change("operator set-limits contractor --until never")
    contractor.submit_change("robot revoke amr-1")
    result = site.submit_change("operator set-limits admin --until 90d", check=False)
    assert "below the approval threshold" in result.stderr


def test_site_operator_reads_only_its_site_on_every_path(two_sites: Cluster) -> None:
    cluster = two_sites
    cluster.import_robots(["amr-1", "amr-2"])
    cluster.import_robots(["secret-1"], site="south", labels="kind=secret")
    cluster.submit_change("robot join-token create --site south --label kind=secret --out token")
    past_time = datetime.now(UTC).isoformat()
    cluster.submit_change("robot revoke amr-2 secret-1")
    contractor = cluster.add_operator("contractor", "--site=north", role="site-operator")

    for command in "robot list", "robot export", "audit list", "audit list --csv":
        output = contractor.run_qlease(command).stdout
        assert "amr-2" in output, command
        assert "secret" not in output, command
    for command in "site list", "gateway-key list", "robot join-token list", "operator list":
        assert "south" not in contractor.run_qlease(command).stdout, command
    assert contractor.read_json("audit list --robot secret-1") == []
    assert "kind" not in contractor.run_qlease("robot explain secret-1", check=False).stdout
    for command in "audit export --out log.bin", "backup create --out backup.bin":
        assert "reads only some sites" in contractor.run_qlease(command, check=False).stderr
    assert not list(Path().glob("*.bin"))
    assert (
        "reads only some sites"
        in contractor.run_qlease("robot list --at", past_time, check=False).stderr
    )
    stream = contractor.start_qlease("audit list --follow --output json")
    time.sleep(2)
    refused_count = cluster.replicas[0].read_metric("qlease_replica_refused_requests_total")
    time.sleep(2)
    assert cluster.replicas[0].read_metric("qlease_replica_refused_requests_total") == refused_count
    cluster.submit_change("robot reinstate secret-1")
    contractor.submit_change("robot reinstate amr-2")
    wait_until(lambda: '"reinstate"' in stream.read_log(), "the stream has the reinstatement")
    assert not any(word in stream.read_log() for word in ("secret", "south", '"gap"'))
    assert contractor.read_json("status")["alerts"] == []

    addresses = [f"127.0.0.1:{7700 + index}" for index in range(7)]
    isolated = contractor.copy_operator("isolated", replica_addresses=addresses)
    north_port, south_port = (
        int(cluster.gateway_addresses[site][0].rsplit(":", 1)[1]) for site in ("north", "south")
    )
    wait_until(lambda: has_reports(isolated, north_port), "its own gateway gives reports")
    assert not has_reports(isolated, south_port)

    console = Console(contractor)
    for path in "/overview", "/robots", "/decisions", "/join-tokens":
        status, body = console.call_api(path)
        assert status == 200, body
        assert not any(word in json.dumps(body) for word in ("secret", "south")), path
    assert len(console.call_api("/robots")[1]["robots"]) == 2
    assert "does not include the site" in (
        contractor.submit_change("robot revoke secret-1", check=False).stderr
    )

    cluster.submit_change("operator set-limits contractor --read-all-sites")
    contractor.run_qlease("backup create --out backup.bin")
    wait_until(lambda: has_reports(isolated, south_port), "the other gateway gives reports")


def test_robots_of_another_site_look_alike_to_a_limited_key(cluster: Cluster) -> None:
    cluster.create_site("south")
    cluster.import_robots(["own-1", "own-2"])
    other_ids = ["amr-1", "amr-2", "amr-3"]
    cluster.import_robots(other_ids, site="south")
    cluster.submit_change("robot revoke amr-2")
    cluster.submit_change("robot retire amr-3")
    contractor = cluster.add_operator("contractor", "--site=north", role="site-operator")

    robots = contractor.read_json("robot list", *other_ids)
    assert [(robot["status"], robot["version"], robot["site"]) for robot in robots] == [
        ("unreadable", 0, None)
    ] * 3
    key_hash = os.urandom(32).hex()
    for robot_id in other_ids:
        Path("row.csv").write_text(f"id,site,zones,key_hash\n{robot_id},north,dock,{key_hash}\n")
        result = contractor.submit_change("robot import row.csv", check=False)
        assert result.returncode and "site that this key cannot read" in result.stderr
        for command in [
            "robot revoke",
            "robot revoke --block-unknown",
            "robot reinstate",
            f"robot enrol --site north --zone dock --key-hash {key_hash}",
        ]:
            result = contractor.submit_change(command, robot_id, check=False)
            assert result.returncode == 3, command
            assert "does not include the site of this ID" in result.stdout + result.stderr, command
    for command in "robot list", "robot export":
        Path("list.txt").write_text(contractor.run_qlease(command, "own-1", "amr-1").stdout)
        result = contractor.submit_change("robot revoke --ids-from list.txt", check=False)
        assert result.returncode == 3 and "Acknowledged 1 of 1" in result.stdout, result
    result = contractor.submit_change("robot revoke own-1 amr-1 amr-9", check=False)
    assert result.returncode == 3 and "not enrolled" in result.stdout + result.stderr
    assert cluster.get_robot_statuses() == {
        "amr-1": "active",
        "amr-2": "revoked",
        "amr-3": "retired",
        "own-1": "revoked",
        "own-2": "active",
    }
    cluster.submit_change("robot release amr-3")
    contractor.submit_change(f"robot enrol amr-3 --site north --zone dock --key-hash {key_hash}")


def test_moved_robot_brings_only_its_current_revocations_from_an_unreadable_site(
    cluster: Cluster,
) -> None:
    cluster.create_site("south")
    cluster.import_robots(["amr-1", "amr-2"], site="south")
    cluster.run_qlease("robot revoke amr-1 --reason secret --yes")
    cluster.run_qlease("robot reinstate amr-1 --reason secret --yes")
    cluster.run_qlease("robot revoke amr-1 --reason current --yes")
    cluster.submit_change("robot move amr-1 --to-site north --to-zone dock")
    contractor = cluster.add_operator("contractor", "--site=north", role="site-operator")

    for command in "audit list", "audit list --robot amr-1", "robot explain amr-1":
        output = contractor.run_qlease(command).stdout
        assert "current" in output and "secret" not in output, command
    assert contractor.read_json("audit list --reason secret") == []
    contractor.submit_change("robot reinstate amr-1")
    contractor.submit_change("robot revoke amr-1")
    findings = contractor.read_json("robot explain amr-2")["findings"]
    assert [finding["code"] for finding in findings] == ["unreadable_site"]


def test_refused_backup_is_not_reported_as_a_missing_quorum(cluster: Cluster) -> None:
    contractor = cluster.add_operator("contractor", "--site=north", role="site-operator")
    for command in "backup report", "backup create --out state --without-log":
        result = contractor.run_qlease(command, check=False)
        assert result.returncode == 3 and "reads only some sites" in result.stderr, command
    assert not cluster.replicas[0].read_metric("qlease_replica_backups_total")


def test_console_follows_what_its_limited_key_can_read(cluster: Cluster) -> None:
    cluster.create_site("south")
    cluster.import_robots(["amr-1", "amr-2"])
    cluster.import_robots(["amr-3"], site="south")
    console = Console(cluster.add_operator("contractor", "--site=north", role="responder"))

    def wait_for_robots(*robot_ids: str) -> None:
        # Replicas give the page while the copy is behind, but only the copy gives the count.
        def has_robots() -> bool:
            page = console.call_api("/robots")[1]
            count = (page["position"] or {}).get("total_count")
            ids = tuple(robot["id"] for robot in page["robots"])
            return (ids, count) == (robot_ids, len(robot_ids))

        wait_until(has_robots, f"the console lists {robot_ids}")

    wait_for_robots("amr-1", "amr-2")
    # One decision, of which the key reads only the new label.
    first, second = (robot["key_hash"] for robot in cluster.read_json("robot list --site north"))
    Path("update.csv").write_text(
        f"id,site,zones,key_hash,labels\namr-1,south,dock,{first},\namr-2,north,dock,{second},a=b\n"
    )
    cluster.submit_change("robot import update.csv --update")
    wait_for_robots("amr-2")
    cluster.submit_change("operator set-limits contractor --read-all-sites")
    wait_for_robots("amr-1", "amr-2", "amr-3")
    cluster.submit_change("operator set-limits contractor --read-own-sites")
    wait_for_robots("amr-2")


def test_limited_key_works_in_its_cell_and_sees_only_the_ids_of_another(cells: Cells) -> None:
    cells.import_robots(["amr-1"], site="north")
    cells.import_robots(["amr-2"], site="south")
    cells.run_qlease("keygen operator --out-dir contractor")
    cells.submit_change(
        "operator add contractor --public-key contractor/operator.pub --role site-operator "
        "--site north --robots-per-hour 5"
    )
    contractor = cells.copy_operator(
        "contractor", key_file=str(Path("contractor/operator.key").resolve())
    )
    assert list(contractor.get_robot_statuses()) == ["amr-1"]
    enrol = f"robot enrol --site north --zone dock --key-hash {os.urandom(32).hex()}"
    assert "south" in contractor.submit_change(enrol, "amr-2", check=False).stderr
    contractor.submit_change(enrol, "amr-3")
    contractor.submit_change("robot revoke amr-1")
