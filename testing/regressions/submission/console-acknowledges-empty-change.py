#!/usr/bin/env -S python3 -B
"""Submits a zone removal without zones, and two changes with a field that they do not use.

The control submits the correct requests.
"""

from submission_harness import IS_CONTROL, call_api, run_scenario, start_console, submit_preview


def submit_change(change: dict[str, object]) -> int:
    """Return the HTTP status of the failed preview, or else that of the submission."""
    status, operation = call_api("/operations", {"selector": {"ids": ["amr-1"]}, "change": change})
    if status == 200:
        status, operation = submit_preview(operation["id"])
    assert status < 500, operation
    return status


def check_scenario(_replicas: object) -> tuple[bool, str]:
    start_console()
    status, error = call_api("/operations")
    assert (status, error["code"]) == (405, "invalid_request"), error
    zone_status = submit_change({"action": "remove_zones", "zones": ["dock"] if IS_CONTROL else []})
    label_field = "labels" if IS_CONTROL else "label"
    label_status = submit_change({"action": "update_labels", label_field: {"firmware": "2.1"}})
    _, page = call_api("/robots")
    zones, labels = page["robots"][0]["zones"], page["robots"][0]["labels"]
    if not IS_CONTROL and submit_change({"action": "revoke", "zones": ["lift"]}) == 200:
        return True, "revoke ignored its field zones"
    return (zone_status == 200 and "dock" in zones) or (label_status == 200 and not labels), (
        f"remove_zones: status {zone_status}, zones {zones}; "
        f"update_labels: status {label_status}, labels {labels}"
    )


run_scenario(check_scenario)
