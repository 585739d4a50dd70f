#!/usr/bin/env python3
"""Applies a deployment file that still lists a retired site, whose gateway key is withdrawn.
--control gives that gateway a new key.
"""

import json
import shutil
from pathlib import Path

from submission_harness import IS_CONTROL, run_qlease, run_scenario

APPLY_COMMAND = "site apply deployment.toml --hosts-dir hosts --yes"
KEYGEN_COMMAND = "keygen gateway --site south --name gateway.test --out-dir hosts/gateway.test"


def write_deployment():
    replicas = "".join(
        f'[[replicas]]\nhost = "replica-{index}.test"\nfailure_domain = "{index}"\n'
        for index in range(7)
    )
    Path("deployment.toml").write_text(
        'format_version = 1\npackage_file = "qlease.deb"\n'
        'operator_key_file = "admin/operator.key"\n'
        f'[administrators]\nadmin = "admin/operator.pub"\n{replicas}'
        '[[sites]]\nname = "south"\nzones = ["dock"]\ngateways = [{ host = "gateway.test" }]\n'
    )


def check_scenario(replicas):
    write_deployment()
    run_qlease(KEYGEN_COMMAND)
    run_qlease(APPLY_COMMAND)
    run_qlease("site retire south --yes")
    if IS_CONTROL:
        shutil.rmtree("hosts")
        run_qlease(KEYGEN_COMMAND)
    result = run_qlease(APPLY_COMMAND, check=False)
    sites = json.loads(run_qlease("site list --output json").stdout)
    is_reopened = any(site["name"] == "south" for site in sites)
    is_reported = "site south" in result.stdout.splitlines()
    return is_reopened and not is_reported, (
        f"exit code is {result.returncode}, is_reopened is {is_reopened}, "
        f"is_reported is {is_reported}"
    )


run_scenario(check_scenario)
