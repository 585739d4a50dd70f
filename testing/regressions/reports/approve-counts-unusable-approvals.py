#!/usr/bin/env python3
"""With a threshold of 2, a site operator approves one proposal, and an administrator approves an
invalidated one. --control has an administrator approve two valid proposals.
"""

from reports_harness import IS_CONTROL, run_qlease, run_scenario
from submission_harness import add_operator


def is_falsely_ready(proposal_file, approver):
    """Returns whether `decision approve` asks for a submission that the cluster refuses."""
    config = f"{approver}/direct.toml"
    approval = run_qlease(f"decision approve {proposal_file} --yes", config, check=False)
    if approval.returncode != 0 or "decision submit" not in approval.stdout:
        return False
    exit_code = run_qlease(f"decision submit {proposal_file}", check=False).returncode
    assert exit_code in (0, 3), f"exit code is {exit_code}, expected 0 or 3"
    return exit_code == 3


def check_scenario(replicas):
    add_operator("second")
    add_operator("lead", "site-operator --site north")
    for name in "first-leaver", "second-leaver":
        add_operator(name, "viewer")
    run_qlease("operator set-threshold 2 --yes")

    run_qlease("operator remove first-leaver --propose first.proposal")
    run_qlease("operator remove second-leaver --propose second.proposal")
    is_role_ignored = is_falsely_ready("first.proposal", "second" if IS_CONTROL else "lead")
    if IS_CONTROL:
        run_qlease("operator remove second-leaver --propose second.proposal")
    else:
        run_qlease("decision approve first.proposal --yes", "second/direct.toml")
        run_qlease("decision submit first.proposal")
    is_version_ignored = is_falsely_ready("second.proposal", "second")
    return is_role_ignored or is_version_ignored, (
        f"is_role_ignored is {is_role_ignored}, is_version_ignored is {is_version_ignored}"
    )


run_scenario(check_scenario)
