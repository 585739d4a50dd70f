"""P1, P2, P4 and R11 on lease files, with the verifier in spec/test-vectors."""

import hashlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

from verify_lease import InvalidLeaseError, Reader, compute_hash, skip_removals, verify_lease

from audit.checker.model import (
    DRIFT_ALLOWANCE_US,
    LEASE_DURATION_US,
    MAX_LEASE_LIFETIME_US,
    Model,
    RobotState,
)
from audit.checker.report import Report
from audit.history import Event, Json

# The error of the recorder's wall clock offset, which is at most 100 us, with a margin.
OFFSET_TOLERANCE_US = 1000
VERIFIER_PROCESS_COUNT = 8


@dataclass(frozen=True)
class Lease:
    robot: str
    key_hash: str
    zones: frozenset[str]
    version: int
    epoch: int
    site_id: bytes
    site_version: int
    header_hash: str
    expiry_wall_us: int


def compute_site_id(name: str) -> bytes:
    return compute_hash("qlease/site", len(name).to_bytes(4, "little") + name.encode())[:4]


def decode_lease(bundles: dict[int, Json], event: Event) -> Lease | str:
    """Return the lease of `event` if it was valid when the request began, or else the cause."""
    data = bytes.fromhex(event.response.get("lease") or event.request["lease"])
    try:
        reader = Reader(data, offset=17)  # After the format version and the cluster ID.
        robot = reader.read_array(reader.read_integer(1)).decode(errors="replace")
        reader.read_array(4)  # index
        key_hash = reader.read_array(32).hex()
        zones = frozenset(f"zone-{zone}" for zone in reader.read_bitmap(reader.read_integer(1)))
        version = reader.read_integer(8)
        reader.read_array(32 * reader.read_integer(1))  # proof
        epoch, header_start = reader.read_integer(4), reader.offset
        site_id, site_version = reader.read_array(4), reader.read_integer(8)
        reader.read_array(32)  # grant_root
        skip_removals(reader)
        reader.read_array(32)  # previous_hash
        header_hash = hashlib.sha256(reader.get_bytes_since(header_start)).hexdigest()
        if epoch not in bundles:
            return f"the history has no trust bundle of epoch {epoch}"
        # The lease can have been issued at any time while the command ran.
        start_us, duration_us = event.start_us + event.wall_offset_us, event.end_us - event.start_us
        expiry = verify_lease(data, bundles[epoch], start_us, duration_us)
    except InvalidLeaseError as error:
        return str(error)
    return Lease(robot, key_hash, zones, version, epoch, site_id, site_version, header_hash, expiry)


def check_leases(model: Model, report: Report) -> None:
    history = model.history
    bundles = {event.response["epoch"]: event.response for event in history["bundle"]}
    accepted = [event for event in history["verification"] if event.response["code"] == 0]
    report.add_count("refused_verification_count", len(history["verification"]) - len(accepted))
    events = [event for event in history["lease"] if event.response.get("lease")] + accepted
    with ProcessPoolExecutor(VERIFIER_PROCESS_COUNT) as executor:
        results = list(executor.map(partial(decode_lease, bundles), events, chunksize=16))
    leases = []
    for event, result in zip(events, results, strict=True):
        check = "lease_verifies" if event.kind == "lease" else "offline_verifier_agrees"
        report.check_condition(check, isinstance(result, Lease), (result, event))
        if isinstance(result, Lease) and event.kind == "lease":
            leases.append((event, result))
    check_lease_contents(model, report, leases)


def check_lease_contents(model: Model, report: Report, leases: list[tuple[Event, Lease]]) -> None:
    headers: dict[tuple[bytes, int], str] = {}
    previous_leases: dict[tuple[str, int], Lease] = {}
    for event, lease in leases:
        evidence = lease, event
        check_grant(model, report, event, lease)
        header_hash = headers.setdefault((lease.site_id, lease.site_version), lease.header_hash)
        report.check_condition("no_forked_header", header_hash == lease.header_hash, evidence)
        expiry_us = lease.expiry_wall_us - event.wall_offset_us
        is_timely = expiry_us <= event.end_us + MAX_LEASE_LIFETIME_US
        report.check_condition("no_postdated_lease", is_timely, evidence)
        if deadline_us := event.response.get("motion", {}).get("valid_until_us"):
            is_within = deadline_us + DRIFT_ALLOWANCE_US <= expiry_us + OFFSET_TOLERANCE_US
            report.check_condition("deadline_within_lease", is_within, (deadline_us, evidence))
        if "connection" in event.request:
            key = lease.robot, event.request["connection"]
            previous, previous_leases[key] = previous_leases.get(key, lease), lease
            is_newer = lease.site_version >= previous.site_version and lease.epoch >= previous.epoch
            report.check_condition("agent_never_rolls_back", is_newer, (previous, evidence))


def check_grant(model: Model, report: Report, event: Event, lease: Lease) -> None:
    versions, evidence = model.versions[event.request["robot"]], (lease, event)
    site = event.request["site"]
    is_decided = (lease.robot, lease.site_id) == (event.request["robot"], compute_site_id(site))
    is_decided &= any(
        version.state == RobotState("active", site, lease.zones, lease.key_hash)
        and version.submitted_us <= event.end_us
        for version in versions[lease.version : lease.version + 1]
    )
    if not report.check_condition("lease_matches_decision", is_decided, evidence):
        return
    issued_us = lease.expiry_wall_us - event.wall_offset_us - LEASE_DURATION_US
    is_contradicted = any(
        later.acknowledged_us < issued_us and later.state != versions[lease.version].state
        for later in versions[lease.version + 1 :]
    )
    report.check_condition("no_stale_lease", not is_contradicted, evidence)
    is_closed = any(
        decision.request["change"]["action"] in ("rotate_keys", "replace_replica")
        and decision.response["outcome"] == "acknowledged"
        and decision.response["output"]["epoch"] > lease.epoch
        and decision.end_us < issued_us
        for decision in model.decisions.values()
    )
    report.check_condition("no_lease_of_closed_epoch", not is_closed, evidence)
    report.update_maximum("newest_lease_epoch", lease.epoch)
