"""Names in audit searches and in robots' histories."""

from .harness import Cluster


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
