#!/usr/bin/env python3
"""Usage: retired-row-without-id-is-ignored.py PATH_TO_QLEASE [--control].

Revokes the robots of an asset table in which one row lacks its ID and has the status `retired`.
The control gives that row the status `scrapped`.
"""

from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_reproduction


def reproduce_bug() -> tuple[bool, str]:
    cluster = Cluster("cluster")
    cluster.create_site()
    for index in 1, 2:
        cluster.enrol_robot(f"amr-{index}", f"--label=serial=SN100{index}")
    status = "Scrapped" if IS_CONTROL else "Retired"
    Path("assets.csv").write_text(
        f"ID,Serial,Site,Status\namr-1,SN1001,north,Retired\n,SN1002,north,{status}\n"
    )
    result = cluster.run_client(
        "robot", "revoke", "--ids-from=assets.csv", "--reason=sold", "--yes", check=False
    )
    print(result.stdout, result.stderr)
    assert result.returncode in (0, 3), result.stderr
    is_named = "SN1002" in result.stderr
    return result.returncode != 3 or not is_named, (
        f"the revocation exited with {result.returncode}, expected 3; row named: {is_named}"
    )


run_reproduction(reproduce_bug)
