#!/usr/bin/env python3
"""An operator of another site retires the retired amr-1 again. --control leaves that out."""

import json

from reports_harness import IS_CONTROL, run_qlease, run_scenario
from submission_harness import add_operator


def check_scenario(replicas):
    run_qlease("site create south --zone dock")
    add_operator("lead", "site-operator --site south")
    run_qlease("robot retire amr-1 --reason stolen --yes")
    if not IS_CONTROL:
        run_qlease("robot retire amr-1 --reason cleanup --yes", "lead/direct.toml", check=False)
    findings = json.loads(run_qlease("robot explain amr-1 --output json").stdout)["findings"]
    (message,) = [finding["message"] for finding in findings if finding["code"] == "retired"]
    return "stolen" not in message, f'admin retired amr-1 as "stolen", and explain says: {message}'


run_scenario(check_scenario)
