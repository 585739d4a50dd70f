"""A cell's robots and operators while its WAN is cut, or another cell is down."""

from .harness import Cells, measure_limits
from .harness.fleet import start_fleet


def test_wan_cut_stops_only_remote_operators(cells: Cells) -> None:
    north = cells["north"]
    agents = start_fleet(north, 3)
    addresses, bundle_file = north.list_replica_addresses(), str(north.trust_bundle_file)
    remote = cells.copy_operator(
        "remote", cells=None, replica_addresses=addresses, trust_bundle_file=bundle_file
    )
    north.cut_wan()
    assert remote.run_qlease("robot list --timeout 2", check=False).returncode == 5
    assert measure_limits(agents, 3)[0] == 0
    north.restore_wan()
    assert len(remote.get_robot_statuses()) == 3
