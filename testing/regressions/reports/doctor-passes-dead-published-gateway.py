#!/usr/bin/env python3
"""Publishes an address without a gateway, while [gateways] is correct. --control starts one there."""

from reports_harness import (
    CONFIG,
    IS_CONTROL,
    Gateway,
    configure_gateways,
    run_doctor,
    run_qlease,
    run_scenario,
    wait_until,
)


def check_scenario(replicas: object) -> tuple[bool, str]:
    configure_gateways(north=[Gateway(0, "north").address])
    address = Gateway(1, "north").address if IS_CONTROL else "127.0.0.1:7599"
    run_qlease(f"site set-gateways north {address} --skip-check --yes")
    expected = "ok" if IS_CONTROL else "warning"
    results: list[str] = []

    def has_expected_result() -> bool:
        results[:] = [item["result"] for item in run_doctor(CONFIG)[1] if address in item["name"]]
        return results == [expected]

    has_bug = not wait_until(has_expected_result)
    return has_bug, f"doctor reports {results} for {address}, expected {expected}"


run_scenario(check_scenario)
