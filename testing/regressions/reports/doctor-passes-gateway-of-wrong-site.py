#!/usr/bin/env python3
"""Swaps the gateways of two sites of equal version in [gateways]. --control lists them correctly."""

import json
import secrets

from reports_harness import (
    CONFIG,
    IS_CONTROL,
    Gateway,
    configure_gateways,
    publish_gateways,
    run_doctor,
    run_qlease,
    run_scenario,
    wait_until,
)


def check_scenario(replicas):
    run_qlease("site create south --zone dock --zone lift")
    run_qlease(
        f"robot enrol amr-2 --site south --zone dock --key-hash {secrets.token_hex(32)} --yes"
    )
    versions = [
        site["version"] for site in json.loads(run_qlease("site list --output json").stdout)
    ]
    assert versions[0] == versions[1], f"site versions are {versions}, expected equal ones"
    addresses = [Gateway(0, "north").address, Gateway(1, "south").address]
    publish_gateways(addresses[0], site="north")
    publish_gateways(addresses[1], site="south")
    configure_gateways(north=addresses[:1], south=addresses[1:])

    def list_gateway_problems(checks):
        return [
            check
            for check in checks
            if check["result"] != "ok"
            and any(address in json.dumps(check) for address in addresses)
        ]

    assert wait_until(lambda: not list_gateway_problems(run_doctor(CONFIG)[1])), (
        "doctor rejects the correct configuration"
    )
    if IS_CONTROL:
        return False, "doctor passes the correct configuration"
    configure_gateways(north=addresses[1:], south=addresses[:1])
    exit_code, checks = run_doctor(CONFIG)
    fetch_exit_code = run_qlease("lease fetch amr-1 --out lease", check=False).returncode
    results = [
        (check["name"], check["result"], check["details"])
        for check in checks
        if check["name"].startswith("gateway 127")
    ]
    has_bug = exit_code == 0 and not list_gateway_problems(checks) and fetch_exit_code != 0
    return (
        has_bug,
        f"doctor exits with {exit_code}: {results}; lease fetch exits with {fetch_exit_code}",
    )


run_scenario(check_scenario)
