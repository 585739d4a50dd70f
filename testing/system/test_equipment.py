"""What lifts and other verifiers of a robot's lease accept."""

from .harness import Cluster, OffsetClock


def test_verifier_with_slow_clock_refuses_lease(site: Cluster) -> None:
    site.import_robots(["amr-1"])
    clock = OffsetClock(site.sandbox)
    verifier = site.copy_operator("verifier")
    verifier.environment |= clock.environment
    site.run_qlease("lease fetch amr-1 --out robot.lease")
    verifier.run_qlease("lease verify robot.lease")
    clock.set_offset(-365 * 86400)
    result = verifier.run_qlease("lease verify robot.lease", check=False)
    assert result.returncode != 0
    assert "correct its clock" in result.stderr
