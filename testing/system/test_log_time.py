"""The replicas' clocks date each decision, whatever an operator's clock reads."""

import pytest

from .harness import Cluster, OffsetClock, Sandbox, wait_until
from .harness.contacts import format_time, list_contact_ids, read_exposure


@pytest.mark.parametrize("author_offset_s", [0, -600, -200_000, 600])
def test_period_includes_exactly_the_later_retirements(site: Cluster, author_offset_s: int) -> None:
    site.create_site("south")
    site.import_robots(["suspect", "earlier", "later", "released", "revoked"])
    site.import_robots(["distant"], site="south")
    author = site.copy_operator("author")
    author.environment |= OffsetClock(site.sandbox, author_offset_s).environment
    author.submit_change("robot revoke revoked")
    author.submit_change("robot retire earlier")
    instant = format_time()
    for robot_id in "later", "released", "distant":
        author.submit_change("robot retire", robot_id)
    author.submit_change("robot release released")

    exposure = read_exposure(site, "suspect", "--since", instant, "--until", instant)
    assert exposure["uncovered_robots"] == ["later", "released", "revoked", "suspect"]
    decisions = site.read_json("audit list --since", instant)
    targets = sorted(decision["entries"][0]["target"] for decision in decisions)
    assert targets == ["distant", "later", "released", "released"]
    assert site.read_json("audit list --robot later --until", instant)[0]["sequence"] < min(
        decision["sequence"] for decision in decisions
    )


@pytest.mark.parametrize("reader_offset_s", [600, -600])
def test_wrong_clock_of_the_reader_shifts_no_period(site: Cluster, reader_offset_s: int) -> None:
    site.import_robots(["suspect", "retired"])
    since = format_time()
    (witness,) = site.start_agents("witness")
    witness.check_surroundings(["suspect"])
    site.submit_change("robot retire retired")
    wait_until(lambda: read_exposure(site, "suspect")["contacts"], "the contact", interval_s=1)
    reader = site.copy_operator("reader")
    reader.environment |= OffsetClock(site.sandbox, reader_offset_s).environment

    for period in ("--since", "5m"), ("--since", since, "--until", format_time()):
        exposure = read_exposure(reader, "suspect", *period)
        assert list_contact_ids(exposure) == ["witness"]
        assert format_time(-300) < exposure["contacts"][0]["last_at"] < format_time(5)
        assert "retired" in exposure["uncovered_robots"]
    decisions = site.read_json("audit list")
    assert reader.read_json("audit list --since 5m") == decisions
    assert reader.read_json("audit list --until 0s") == decisions


def test_period_includes_exactly_the_later_moves(site: Cluster) -> None:
    for name in "south", "west":
        site.create_site(name)
    site.import_robots(["suspect", "earlier", "later", "revoked"])
    site.import_robots(["distant"], site="south")
    site.submit_change("robot move earlier --to-site south --to-zone dock")
    instant = format_time()
    site.submit_change("robot move earlier later revoked distant --to-site west --to-zone dock")
    site.submit_change("robot revoke revoked")
    exposure = read_exposure(site, "suspect", "--since", instant, "--until", instant)
    assert exposure["uncovered_robots"] == ["later", "revoked", "suspect"]


def test_decisions_after_corrected_clocks_have_their_true_times(sandbox: Sandbox) -> None:
    cluster, clock = Cluster(sandbox), OffsetClock(sandbox, 86400)
    for replica in cluster.replicas:
        replica.environment |= clock.environment
    cluster.start_cluster()
    for replica in cluster.replicas:
        replica.stop_process()
    clock.set_offset(0)
    cluster.start_replicas()
    cluster.create_site("south")
    decisions = cluster.read_json("audit list --until", format_time(60))
    assert [decision["entries"][0]["target"] for decision in decisions] == ["south"]

    cluster.import_robots(["suspect", "retired-1", "retired-2", "moved-1", "moved-2"])
    instants = []
    for index in 1, 2:
        instants.append(format_time())
        cluster.submit_change(f"robot retire retired-{index}")
        cluster.submit_change(f"robot move moved-{index} --to-site south --to-zone dock")
    decisions = cluster.read_json("audit list --until 0s --since", instants[1])
    assert sorted(entry["entries"][0]["target"] for entry in decisions) == ["moved-2", "retired-2"]
    exposure = read_exposure(cluster, "suspect", "--since", instants[1])
    assert exposure["uncovered_robots"] == ["moved-2", "retired-2", "suspect"]
