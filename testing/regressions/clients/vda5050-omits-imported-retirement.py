#!/usr/bin/env -S python3 -B
"""Imports the exported row of a retired robot under a new ID, as a move to a new cluster does.

The control enrols and retires that ID instead.
"""

from client_fixture import Cluster, Vda5050Site, format_vehicle_labels, poll_until, run_reproduction


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    source_id = "amr-2" if cluster.is_control else "amr-1"
    cluster.import_robots("north", {source_id: format_vehicle_labels("A17")})
    cluster.run_qlease("robot", "retire", source_id, "--reason=compromised", "--yes")
    path = cluster.directory / "export.csv"
    export = cluster.run_qlease("robot", "export", "--status=retired")
    path.write_text(export.replace("amr-1", "amr-2"))
    cluster.run_qlease("robot", "import", path, "--yes")
    Vda5050Site(cluster)
    is_logged = poll_until(lambda: "amr-2" in cluster.read_log("bridge"), 20)
    return not is_logged, f"the bridge's log {'names' if is_logged else 'omits'} the retired amr-2"


run_reproduction(reproduce_bug)
