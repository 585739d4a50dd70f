"""The replicas' clocks date each decision, whatever its author's clock reads."""

import pytest

from .harness import Cluster, OffsetClock
from .harness.contacts import format_time, read_exposure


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
