#!/usr/bin/env python3
"""With a threshold of 2, two additions of operators are proposed. Each is then approved and
submitted in turn. --control approves both before it submits the first.
"""

from reports_harness import IS_CONTROL, run_qlease, run_scenario
from submission_harness import add_operator

APPROVER_CONFIG = "second/direct.toml"


def check_scenario(_replicas: object) -> tuple[bool, str]:
    add_operator("second")
    run_qlease("operator set-threshold 2 --yes")
    for name in "eva", "ben":
        run_qlease(f"keygen operator --out-dir {name}")
        run_qlease(
            f"operator add {name} --public-key {name}/operator.pub --role viewer "
            f"--propose {name}.proposal"
        )

    run_qlease("decision approve eva.proposal --yes", APPROVER_CONFIG)
    if not IS_CONTROL:
        run_qlease("decision submit eva.proposal")
    approval = run_qlease("decision approve ben.proposal --yes", APPROVER_CONFIG, check=False)
    assert approval.returncode in (0, 3), approval.stderr
    if approval.returncode == 3:
        return True, f"the second addition cannot be approved: {approval.stderr.strip()}"
    for name in "eva", "ben":
        run_qlease(f"decision submit {name}.proposal")
    return False, "both additions were applied"


run_scenario(check_scenario)
