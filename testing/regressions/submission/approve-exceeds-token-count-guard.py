#!/usr/bin/env python3
"""Three IDs wait with a token for two, and two keys claim one ID. --control omits the second claim."""

import json

from submission_harness import (
    IS_CONTROL,
    QLEASE,
    get_status,
    run_qlease,
    run_scenario,
    start_gateway,
    start_qlease,
    wait_until,
)


def check_scenario(replicas):
    start_gateway()
    run_qlease("robot join-token create --site north --zone dock --count 2 --out token")
    robot_ids = ["new-1", "new-2", "extra-1"] + ([] if IS_CONTROL else ["new-2"])
    for index, robot_id in enumerate(robot_ids):
        assert (
            start_qlease(
                f"join {robot_id} --token-file token --dir agent-{index}", program=QLEASE + "-agent"
            ).wait(40)
            == 0
        )
        start_qlease(f"run --config agent-{index}/agent.toml", program=QLEASE + "-agent")
    assert wait_until(
        lambda: (
            len(json.loads(run_qlease("robot waiting --token-file token --output json").stdout))
            == len(robot_ids)
        )
    )
    exit_code = run_qlease("robot approve --token-file token --yes", check=False).returncode
    enrolled_ids = [robot_id for robot_id in robot_ids[:3] if get_status(robot_id) == "active"]
    return (
        bool(enrolled_ids),
        f"{len(robot_ids)} robots waited with a token for 2; approve exited with {exit_code} and "
        f"enrolled {enrolled_ids}",
    )


run_scenario(check_scenario)
