"""Grants and admissions that end at a time (R15)."""

import os
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from .harness import Agent, Cluster, Operator, wait_until
from .harness.agent import wait_for_full_speed


def read_robot(operator: Operator, robot_id: str) -> Any:
    return operator.read_json("robot list", robot_id)[0]


def read_site_version(agent: Agent) -> int:
    return int(agent.get_status()["site_version"])


def list_findings(cluster: Cluster, robot_id: str) -> list[str]:
    return [finding["code"] for finding in cluster.read_json("robot explain", robot_id)["findings"]]


def follow_until_end(observer: Agent, peer: str, zone: str, end_text: str) -> None:
    """Asserts that no answer at full speed is valid past the end, and returns 1 s after it."""
    end_s = datetime.fromisoformat(end_text).timestamp()
    end_us = (time.clock_gettime(time.CLOCK_BOOTTIME) + end_s - time.time()) * 1e6
    while time.time() < end_s + 1:
        result = observer.check_surroundings([peer], zone=zone)
        assert result["speed_limit_m_s"] or result["valid_until_us"] <= end_us, result
        time.sleep(0.02)


def test_grant_ends_without_a_decision_and_is_extended(site: Cluster) -> None:
    observer, rented = agents = site.start_agents("amr-1", "rented-1")
    wait_for_full_speed(agents)
    site.submit_change("robot set-end rented-1 --until 1h")
    version = read_robot(site, "rented-1")["version"]
    assert [robot["id"] for robot in site.read_json("robot list --ends-by 2h")] == ["rented-1"]
    assert site.read_json("robot list --ends-by 30m") == []
    site.submit_change("robot set-end rented-1 --until 8s")
    # P3: until then a peer may still have the later end.
    time.sleep(2.5)
    site_version = read_site_version(observer)
    follow_until_end(observer, "rented-1", "dock", read_robot(site, "rented-1")["until"])

    wait_until(lambda: observer.get_limit_reason(["rented-1"]) == "grant_ended", "it is untrusted")
    wait_until(lambda: rented.get_limit_reason() == "grant_ended", "the robot is slow")
    wait_until(observer.has_full_speed, "the other robot has full speed")
    assert read_site_version(observer) == site_version
    robot = read_robot(site, "rented-1")
    assert (robot["status"], robot["version"]) == ("expired", version + 1)
    assert [robot["id"] for robot in site.read_json("robot list --status active")] == ["amr-1"]
    assert site.read_json("robot explain rented-1")["findings"][0]["code"] == "expired"
    result = site.run_qlease("lease fetch rented-1 --out lease.bin", check=False)
    assert "has reached its end time" in result.stderr

    site.submit_change("robot set-end --status expired --until never")
    wait_for_full_speed(agents)
    assert "until" not in read_robot(site, "rented-1")


def test_admission_ends_in_its_zone_only(site: Cluster) -> None:
    observer, visitor = agents = site.start_agents("amr-1", "amr-2")
    site.submit_change("robot admit amr-1 --to-zone aisle")
    site.submit_change("robot admit amr-2 --to-zone aisle --until 1h")
    wait_until(lambda: observer.has_full_speed(["amr-2"], "aisle"), "the visitor is trusted")
    site.submit_change("robot admit amr-2 --to-zone aisle --until 6s")
    time.sleep(2.5)
    follow_until_end(observer, "amr-2", "aisle", read_robot(site, "amr-2")["zones_until"]["aisle"])
    wait_for_full_speed(agents)
    assert observer.get_limit_reason(["amr-2"], "aisle") == "zone_not_admitted"
    assert visitor.get_limit_reason(zone="aisle") == "zone_not_admitted"
    assert site.read_json("lease fetch amr-2 --out lease.bin")["zone_ids"] == [0]
    wait_until(lambda: "admission_ended" in list_findings(site, "amr-2"), "the end is explained")
    site.submit_change("robot admit amr-2 --to-zone aisle --until 1h")
    assert "admission_ended" not in list_findings(site, "amr-2")


def test_enrolment_and_join_token_give_their_terms(site: Cluster) -> None:
    enrol = f"robot enrol amr-1 --site north --zone dock --key-hash {os.urandom(32).hex()}"
    assert "not after" in site.submit_change(enrol, "--until=2020-01-01", check=False).stderr
    site.submit_change(enrol, "--until=2099-03-31", "--proxied")
    robot = read_robot(site, "amr-1")
    assert (robot["until"], robot["proxied"]) == ("2099-04-01T00:00:00.000Z", True)

    site.submit_change("robot join-token create --site north --zone dock --until 90d --out token")
    agent = site.create_agent("amr-2")
    site.run_qlease("agent join amr-2 --token-file token --dir", agent.directory)
    agent.start_process()
    wait_until(lambda: site.read_json("robot waiting --token-file token"), "the robot waits")
    site.submit_change("robot approve --token-file token")
    agent.wait_for_lease()
    assert read_robot(site, "amr-2")["until"] == site.read_json("robot join-token list")[0]["until"]


def test_import_ignores_no_column_that_may_be_an_end(cluster: Cluster) -> None:
    def write_file(names: str, cells: str) -> str:
        row = f"amr-1,north,dock,{os.urandom(32).hex()},{cells}"
        Path("rented.csv").write_text(f"id,site,zones,key_hash,{names}\n{row}\n")
        return "rented.csv"

    for name in (
        "End",
        "Valid to",
        "contractEnd",
        "Until (UTC)",
        "Gültig bis",
        "有効期限",
        "Vendor date",
    ):
        for cell in "03/04/2099", "2099-03-04T17:00:00+02:00", "4. März 2020", "46450", "Mar-27":
            result = cluster.submit_change("robot import", write_file(name, cell), check=False)
            assert f'column "{name}" holds "{cell}"' in result.stderr
            assert (
                f'--until-column "{name}". Otherwise pass --ignore-column "{name}"' in result.stderr
            )
    file = write_file("Contract end,until", "2099-03-04,")
    result = cluster.submit_change("robot import", file, check=False)
    assert 'empty cells of column "until", or pass --until-column "Contract end"' in result.stderr
    assert '--ignore-column "Contract end"' in result.stderr
    assert cluster.get_robot_statuses() == {}
    file = write_file("Kaufdatum,until", "4.3.2024,2099-03-04")
    assert "with an end" in cluster.run_qlease("robot import --dry-run", file).stdout
    for names, cells, options in [
        ("Purchase date", "2024-03-04", ""),
        ("Kaufdatum", "4.3.2024", "--ignore-column kaufdatum"),
        ("End effector,Assigned to", "gripper,Anna Maria Lee", ""),
        ("Warranty end,until", "2099-03-04,", "--ignore-column warranty_end"),
        ("Kaufdatum,Mietende", "4.3.2024,", "--until-column Mietende"),
        ("Purchase date,Modell,Seriennummer,FW,until", "2024-03-04,Gen 2,AMR-27,3.27,", ""),
    ]:
        result = cluster.run_qlease(f"robot import --dry-run {options}", write_file(names, cells))
        assert "1 new" in result.stdout and "with an end" not in result.stdout

    file = write_file("until,Mietende", "2099-03-04,")
    result = cluster.submit_change("robot import --until-column Mietende", file, check=False)
    assert '--ignore-column "until"' in result.stderr

    file = write_file("Kaufdatum,Mietende", "4.3.2024,4.3.2099")
    for options, expected in [
        ("--ignore-column Kaufdatum", '--until-column "Mietende"'),
        ("--until-column Ende", 'header has no column "Ende"'),
    ]:
        assert (
            expected
            in cluster.submit_change("robot import", file, *options.split(), check=False).stderr
        )
    cluster.submit_change("robot import --until-column Mietende", file)
    assert read_robot(cluster, "amr-1")["until"] == "2099-03-05T00:00:00.000Z"


def test_report_of_a_later_end_announces_no_removed_trust(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    for command in "set-end amr-1", "admit amr-1 --to-zone aisle":
        output = cluster.submit_change(f"robot {command} --until 5d").stdout
        assert "Every robot applies the change by" in output
    assert "The removed trust ends" in cluster.submit_change("robot revoke amr-1").stdout


def test_imported_ends_survive_an_export_and_an_update(cluster: Cluster) -> None:
    rows = [
        f"amr-{index};north;dock;{os.urandom(32).hex()};{end}"
        for index, end in enumerate(["03/04/2099", "", "2020-01-01"])
    ]
    Path("rented.csv").write_text("\n".join(["ID;Site;Zones;Key hash;Expires at", *rows]))
    result = cluster.submit_change("robot import rented.csv", check=False)
    assert (
        'line 2: column Expires at: "03/04/2099" can mean 2099-03-04 or 2099-04-03' in result.stderr
    )
    assert cluster.get_robot_statuses() == {}
    cluster.submit_change("robot import rented.csv --date-order dmy")
    assert read_robot(cluster, "amr-0")["until"] == "2099-04-04T00:00:00.000Z"
    assert list(cluster.get_robot_statuses().values()) == ["active", "active", "expired"]

    cluster.submit_change("robot admit amr-1 --to-zone aisle --until 30d")
    cluster.run_qlease("robot export --out export.csv")
    assert cluster.read_json("robot import export.csv --dry-run")["unchanged_count"] == 3
    assert len(cluster.read_json("robot list --ids-from export.csv")) == 3
    # A file without the column says nothing about the ends.
    plain_rows = [row.rsplit(";", 1)[0].replace("dock", "aisle") for row in rows]
    Path("plain.csv").write_text("\n".join(["id;site;zones;key_hash", *plain_rows]))
    cluster.submit_change("robot import plain.csv --update")
    assert "until" in read_robot(cluster, "amr-0")
    assert "aisle" in read_robot(cluster, "amr-1")["zones_until"]
    cluster.submit_change("robot import rented.csv --update --date-order mdy")
    assert read_robot(cluster, "amr-0")["until"] == "2099-03-05T00:00:00.000Z"
