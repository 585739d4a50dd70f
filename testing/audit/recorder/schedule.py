"""The fault schedule, which is a function of the seed alone."""

import random
from collections.abc import Iterator
from dataclasses import dataclass

from audit.recorder.deployment import GATEWAYS, NODES, REPLICAS

SMALL_KINDS = ["pause_quorum", "bridged_partition", "empty_disk", "old_disk", "restart_all"]
ALL_KINDS = [
    *SMALL_KINDS,
    *("kill", "pause", "kill_quorum", "partition", "one_way_partition"),
    *("kill_gateways", "pause_gateways", "replace_replica"),
]
# The kinds that the caller must inject in a run on separate hosts.
EXTERNAL_KINDS = [
    *(
        "pause_byzantine_replicas",
        "pause_quorum",
        "isolate_quorum",
        "partition",
        "bridged_partition",
    ),
    *("empty_disk", "kill_gateways", "power_loss_all"),
]
BEHAVIOURS = [
    *("sign_stale_state", "acknowledge_early", "sign_future_expiry", "equivocate"),
    *("censor_revocations", "forge_decisions", "replay_decisions", "false_history"),
    *("false_height", "falsify_time", "withhold_signatures", "intermittent_signatures"),
    *("invalid_signatures", "delay_messages", "replay_messages", "flood_messages"),
    "malform_messages",
]
# Together these try to keep a revoked robot trusted after an acknowledgement.
STALE_LEASE_BEHAVIOURS = BEHAVIOURS[:2]


@dataclass(frozen=True)
class Fault:
    kind: str
    nodes: list[str]
    duration_s: float
    behaviours: list[str]


def choose_byzantine_replicas(seed: int, byzantine_count: int) -> list[str]:
    return random.Random(f"{seed}/liars").sample(REPLICAS, byzantine_count)


def choose_behaviours(generator: random.Random) -> list[str]:
    if generator.random() < 0.5:
        return [*STALE_LEASE_BEHAVIOURS, generator.choice(BEHAVIOURS[2:])]
    return generator.sample(BEHAVIOURS, 3)


def choose_fault(kind: str, byzantine_replicas: list[str], generator: random.Random) -> Fault:
    correct = [replica for replica in REPLICAS if replica not in byzantine_replicas]
    duration_s, behaviours = generator.uniform(0.5, 4), choose_behaviours(generator)
    match kind:
        case "kill" | "pause":
            nodes = generator.sample(correct, generator.randint(1, 2))
        case "kill_quorum" | "pause_quorum":
            nodes = generator.sample(REPLICAS, 3)
            # Both outlast a lease. The kill also outlasts the clients' 10 s timeout.
            duration_s = generator.uniform(4, 5) + (7 if kind == "kill_quorum" else 0)
        case "restart_all":
            nodes = REPLICAS
        case "kill_gateways" | "pause_gateways":
            nodes = generator.choice([GATEWAYS[:2], GATEWAYS[::2], GATEWAYS[1::2]])
        case "bridged_partition":
            # The Byzantine replicas reach both sides: one side commits, and the other is one
            # signature short of certifying the old state.
            nodes = generator.sample(correct, 2) + GATEWAYS[::2]
            duration_s, behaviours = generator.uniform(5, 6), STALE_LEASE_BEHAVIOURS
        case "partition" | "one_way_partition":
            nodes = generator.sample(REPLICAS, generator.randint(1, 4))
            nodes += [node for node in NODES[len(REPLICAS) :] if generator.random() < 0.4]
        case _:
            nodes, duration_s = [generator.choice(correct)], generator.uniform(1, 3)
    return Fault(kind, nodes, duration_s, behaviours)


def generate_faults(seed: int, kinds: list[str], byzantine_replicas: list[str]) -> Iterator[Fault]:
    """Yield rounds without end. Each has every one of `kinds`, in random order."""
    generator = random.Random(f"{seed}/faults")
    while True:
        for kind in generator.sample(kinds, len(kinds)):
            yield choose_fault(kind, byzantine_replicas, generator)
