"""Names in audit searches and in robots' histories."""

from .harness import Cluster, Console, wait_until
from .test_restore import kill_replicas


def test_search_for_an_existing_name_excludes_its_other_spellings(cluster: Cluster) -> None:
    def list_revoked_ids(option: str) -> list[str]:
        decisions = cluster.read_json(f"audit list {option} --from 1")
        entries = [entry for decision in decisions for entry in decision["entries"]]
        return [entry["target"] for entry in entries if entry["action"] == "revoke"]

    cluster.add_operator("eva")
    cluster.import_robots(["amr-1"])
    cluster.import_robots(["AMR-1"])
    cluster.add_operator("Eva").submit_change("robot revoke AMR-1")
    assert list_revoked_ids("--robot AMR-1") == ["AMR-1"]
    assert list_revoked_ids("--robot amr-1") == list_revoked_ids("--operator eva") == []


def test_explain_names_the_first_retirement(cluster: Cluster) -> None:
    cluster.create_site("south")
    cluster.import_robots(["amr-1"])
    lead = cluster.add_operator("lead", "--site=south", role="site-operator")
    cluster.run_qlease("robot retire amr-1 --reason stolen --yes")
    lead.run_qlease("robot retire amr-1 --reason cleanup --yes", check=False)
    findings = cluster.read_json("robot explain amr-1")["findings"]
    (message,) = [finding["message"] for finding in findings if finding["code"] == "retired"]
    assert "stolen" in message


def test_retired_site_keeps_its_name(cluster: Cluster) -> None:
    cluster.create_site("south")
    cluster.import_robots(["amr-1"])
    cluster.submit_change("robot move amr-1 --to-site south --to-zone dock")
    (move,) = cluster.read_json("audit list --limit 1")
    cluster.submit_change("robot move amr-1 --to-site north --to-zone dock")
    cluster.add_operator("lead", "--site=north,south", role="site-operator")
    cluster.submit_change("site retire south")
    for command in "operator list", f"decision status {move['digest']}", "robot explain amr-1":
        assert "south" in str(cluster.read_json(command)), command


def test_zone_is_retired_only_while_nothing_uses_it(cluster: Cluster) -> None:
    def list_zones() -> list[tuple[int, str]]:
        return [(zone["id"], zone["name"]) for zone in cluster.read_json("zone list --site north")]

    def check_refusal(command: str, cause: str) -> None:
        result = cluster.submit_change(command, check=False)
        assert result.returncode == 3 and cause in result.stdout + result.stderr

    cluster.start_gateways(1)
    first_zones = list_zones()
    first_id = len(first_zones)
    cluster.submit_change("zone create lfit,lift --site north")
    cluster.import_robots(["amr-1"])
    cluster.submit_change("robot admit amr-1 --to-zone lfit")
    cluster.submit_change("robot revoke amr-1")
    check_refusal("zone retire lfit --site north", "has the zone")
    cluster.submit_change("robot remove-zones amr-1 --from-zone lfit")
    cluster.submit_change("robot reinstate amr-1")
    cluster.submit_change("robot join-token create --site north --zone lfit --out token")
    check_refusal("zone retire lfit --site north", "has the zone")
    cluster.submit_change("robot join-token revoke --token-file token")
    cluster.submit_change("zone retire lfit --site north")

    kill_replicas(cluster)
    cluster.start_replicas()
    wait_until(lambda: cluster.run_qlease("site list", check=False).returncode == 0, "a quorum")
    assert list_zones() == [*first_zones, (first_id + 1, "lift")]
    check_refusal("robot admit amr-1 --to-zone lfit", "does not exist")
    cluster.submit_change("robot admit amr-1 --to-zone lift")
    console = Console(cluster)
    for listing in cluster.read_json("site list"), console.call_api("/overview")[1]["sites"]:
        assert "lift" in str(listing) and "lfit" not in str(listing)
    assert console.call_api("/sites/north/zones")[1][-1]["name"] == "lift"
    assert "lfit" in str(cluster.read_json("robot explain amr-1")["history"])

    cluster.submit_change("zone create lfit,yard --site north")
    assert list_zones()[first_id:] == list(enumerate(["lfit", "lift", "yard"], first_id))
    cluster.run_qlease("audit export --out archive")
    cluster.run_qlease("audit verify archive --trust-bundle", cluster.trust_bundle_file)


def test_renamed_zone_keeps_its_robots_and_its_former_name(site: Cluster) -> None:
    def read_lease_line() -> str:
        output = site.run_qlease("agent status --config", agent.directory / "agent.toml").stdout
        return next(line for line in output.splitlines() if "valid for" in line)

    agent, peer = site.start_agents("amr-1", "amr-2")
    wait_until(lambda: peer.has_full_speed() and agent.has_full_speed(["amr-2"]), "full speed")
    assert read_lease_line().endswith("valid for dock")
    site.submit_change("zone rename dock quay --site north")
    assert [robot["zones"] for robot in site.read_json("robot list")] == [["quay"]] * 2
    assert "dock to quay" in str(site.read_json("audit list"))
    for command in "zone create dock --site north", "zone rename aisle dock --site north":
        result = site.submit_change(command, check=False)
        assert result.returncode == 3 and "is or was used" in result.stdout + result.stderr

    def check_zone(zone: str) -> bool:
        response = agent.send_request("check_surroundings", zone=zone, neighbours=["amr-2"])
        return response.get("speed_limit_m_s", 0) is None

    wait_until(lambda: check_zone("quay"), "the agent knows the new name")
    assert check_zone("dock") and not check_zone("aisle")
    assert read_lease_line().endswith("valid for quay")
