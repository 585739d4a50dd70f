"""Checks P3 through an installed wheel, with two agents that join the cluster of $QLEASE_CONFIG."""

import os
from pathlib import Path

import qlease
from harness import Workspace, establish_trust, read_boot_time, wait_until

REVOCATION_BOUND_S = 2.5

with Workspace(Path.cwd(), Path(os.environ["QLEASE_CONFIG"])) as workspace:
    observer, target = workspace.start_agent(), workspace.start_agent()
    establish_trust(observer, target)
    workspace.revoke_robot(target.robot_id)
    acknowledged_at = read_boot_time()
    wait_until(lambda: not observer.client.check_peer(target.robot_id, 0), REVOCATION_BOUND_S)
    delay_ms = (read_boot_time() - acknowledged_at) * 1000
    wait_until(lambda: not target.client.get_motion().is_normal)
    wait_until(lambda: observer.client.get_motion().is_normal)
    print(f"{qlease.__file__} distrusted the robot {delay_ms:.0f} ms after the acknowledgement.")
