"""Each robot's versions, rebuilt from what clients sent and the order of the final audit log."""

import math
from collections import defaultdict
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any

from audit.history import Event, History, Json

# The limits of docs/protocol/rules.md.
LEASE_DURATION_US = 3_000_000
REVOCATION_BOUND_US = 2_500_000
DRIFT_ALLOWANCE_US = 250_000
REPLICA_CLOCK_ERROR_US = 50_000
MAX_LEASE_LIFETIME_US = LEASE_DURATION_US + REPLICA_CLOCK_ERROR_US
# R5: the statuses in which each conditional entry applies. Other entries name no version.
REQUIRED_STATUSES = {
    "enrol": {"unenrolled"},
    "admit": {"active"},
    "move": {"active", "revoked"},
    "rotate_key": {"active", "revoked"},
    "reinstate": {"revoked"},
    "release": {"revoked", "retired"},
}
ROBOT_ACTIONS = {*REQUIRED_STATUSES, "remove_zones", "revoke", "block", "retire"}
NEXT_STATUS = {
    "enrol": "active",
    "reinstate": "active",
    "revoke": "revoked",
    "block": "revoked",
    "retire": "retired",
}


@dataclass(frozen=True)
class RobotState:
    status: str = "unenrolled"
    site: str | None = None
    zones: frozenset[str] = frozenset()
    key_hash: str | None = None

    def accepts_action(self, action: str) -> bool:
        """Return whether the only entry of a decision applies, given the right version and key."""
        is_enrolled = self.key_hash is not None and self.status != "retired"
        if action in ("revoke", "remove_zones"):
            return is_enrolled or self.status == "retired"
        if action == "retire":
            return self.status != "unenrolled"
        if action in ({"release"} if is_enrolled else {"move", "rotate_key"}):
            return False
        return action == "block" or self.status in REQUIRED_STATUSES[action]

    def apply_change(self, change: Json, previewed_site: str | None) -> "RobotState":
        """Return the state after `change`, as docs/protocol/decisions.md defines it."""
        action, zones = change["action"], frozenset(change.get("zones", self.zones))
        if action == "release" or (action == "reinstate" and self.key_hash is None):
            return RobotState()
        if self.status == "retired":
            return self
        if action == "remove_zones":
            return replace(self, zones=self.zones - zones) if self.site == previewed_site else self
        return RobotState(
            NEXT_STATUS.get(action, self.status),
            change.get("site", self.site),
            zones | self.zones if action == "admit" else zones,
            change.get("key_hash", self.key_hash),
        )


@dataclass
class Version:
    """`acknowledged_us` is the first acknowledgement of this version or of a later one."""

    state: RobotState
    decision: Event | None = None
    acknowledged_us: float = math.inf
    effective_us: float = math.inf
    # A zone removal that was applied after a move out of its previewed site, so without effect.
    has_missed_site: bool = False

    @property
    def submitted_us(self) -> float:
        return self.decision.start_us if self.decision else -math.inf


class Model:
    def __init__(self, history: History) -> None:
        self.history = history
        self.log: list[Json] = self.get_final_output("final_log") or []
        self.decisions = {event.request["reason"]: event for event in history["decision"]}
        self.batches = {event.request["reason"]: event for event in history["batch"]}
        self.versions: dict[str, list[Version]] = defaultdict(lambda: [Version(RobotState())])
        for record in self.log:
            decision = self.decisions.get(record["reason"])
            if decision and record["entries"][0]["result"] == "applied":
                self._append_version(decision)

    def get_final_output(self, kind: str) -> Any:  # noqa: ANN401
        """Return the JSON output of the final command `kind`, or None if it is absent."""
        return self.history[kind][-1].response["output"] if self.history[kind] else None

    def _append_version(self, decision: Event) -> None:
        request = decision.request
        if request["change"]["action"] not in ROBOT_ACTIONS:
            return
        versions = self.versions[request["target"]]
        previewed = versions[min(request.get("expected_version", math.inf), len(versions) - 1)]
        state = versions[-1].state.apply_change(request["change"], previewed.state.site)
        is_zone_removal = request["change"]["action"] == "remove_zones"
        has_missed_site = is_zone_removal and state.site != previewed.state.site
        versions.append(Version(state, decision, has_missed_site=has_missed_site))
        if decision.response["outcome"] != "acknowledged":
            return
        for version in versions:
            version.acknowledged_us = min(version.acknowledged_us, decision.end_us)
        # Without `effective_at`, the change is reported as effective at its acknowledgement.
        versions[-1].effective_us = decision.end_us
        if effective_at := decision.response["output"]["effective_at"]:
            # The timestamp is truncated to milliseconds.
            wall_us = datetime.fromisoformat(effective_at).timestamp() * 1e6 + 1000
            versions[-1].effective_us = wall_us - decision.wall_offset_us
