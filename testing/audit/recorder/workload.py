"""What the audited operators and robots do while faults occur."""

import itertools
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from audit.history import Json
from audit.recorder.agents import AGENT_IDS, Agent
from audit.recorder.batches import GROUPS, Batches
from audit.recorder.deployment import HOME_SITE, OTHER_SITE, Deployment
from audit.recorder.operators import ROBOT_PREFIX, CommandLine, Console
from audit.recorder.processes import Loops

# The first agents are never changed, frozen or killed, so they must recover after each fault.
STEADY_AGENT_COUNT = 2
# Robots without an agent, on which several clients race decisions.
CONTENDED_IDS = [f"{ROBOT_PREFIX}contended-{index}" for index in range(3)]
CONTENDED_WEIGHTS = [6, 3, 2]
# A robot that is revoked at fixed intervals when the recorder does not know the times of faults.
PROBE_ID = f"{ROBOT_PREFIX}probe"
PROBE_INTERVAL_S = 0.5
# A robot that is active until the last decision retires it.
RETIRED_ID = f"{ROBOT_PREFIX}retired"
# Each change that removes trust, with the change that restores it.
CHANGE_PAIRS: list[tuple[Json, Json]] = [
    ({"action": "revoke"}, {"action": "reinstate"}),
    ({"action": "remove_zones", "zones": ["zone-1"]}, {"action": "admit", "zones": ["zone-1"]}),
    (
        {"action": "move", "site": OTHER_SITE, "zones": ["zone-0"]},
        {"action": "move", "site": HOME_SITE, "zones": ["zone-0", "zone-1"]},
    ),
]
# Longer than a lease, so that trust which outlives its removal has time to show.
HOLD_RANGE_S = (3.5, 5.0)


@dataclass
class Workload:
    deployment: Deployment
    cli: CommandLine
    console: Console
    agents: list[Agent]
    loops: Loops
    batches: Batches

    def enrol_robots(self) -> None:
        key_hashes = {robot: f"{index + 1:064x}" for index, robot in enumerate(CONTENDED_IDS)}
        key_hashes[RETIRED_ID] = "7e" * 32
        for agent in self.agents:
            directory = self.deployment.directory / agent.robot
            key_hashes[agent.robot] = agent.create_directory(directory)
            agent.start_with_key(directory, key_hashes[agent.robot])
        with ThreadPoolExecutor(len(key_hashes)) as executor:
            list(executor.map(self.cli.enrol_robot, key_hashes, key_hashes.values()))
        self.batches.import_robots()
        options = ["--role=viewer", f"--public-key={self.deployment.directory}/viewer/operator.pub"]
        change = {"action": "add_operator"}
        outcome = self.cli.submit_decision("viewer", change, "operator", "add", "viewer", *options)
        if outcome != "acknowledged":
            raise RuntimeError(f"outcome of adding the operator viewer is {outcome}")

    def start_clients(self) -> None:
        for agent in self.agents:
            self.loops.start_loop(partial(agent.poll_verdicts, self.loops.stop_event), 0.1)
            self.loops.start_loop(partial(agent.follow_updates, self.loops.stop_event), 0.1)
            poll_surroundings = partial(agent.poll_surroundings, self.loops.stop_event)
            self._start_seeded_loop(f"surroundings-{agent.robot}", poll_surroundings, 0.1)
        for group in GROUPS:
            self._start_seeded_loop(group[0], partial(self.batches.cycle_revocations, group), 0.1)
        self._start_seeded_loop("tokens", self.batches.cycle_token, 0.1)
        self.loops.start_loop(self.batches.cycle_probe, 0.1)
        for agent in self.agents[STEADY_AGENT_COUNT:]:
            self._start_seeded_loop(agent.robot, partial(self._cycle_trust, agent), 0)
        for index in range(4):
            self._start_seeded_loop(f"race-{index}", self._race_decision, 0.1)
            self._start_seeded_loop(f"fetch-{index}", self._fetch_lease, 0.4)
        self._start_seeded_loop("verify", self._verify_lease, 0.1)
        self._start_seeded_loop("message", self._send_message, 0.1)
        self._start_seeded_loop("events", self.console.follow_events, 0.1)
        self.loops.start_loop(self.cli.read_robots, 0.5)
        self.loops.start_loop(self.console.read_robots, 0.1)
        self.loops.start_loop(partial(self.cli.change_status, AGENT_IDS[0], "revoke", "viewer"), 5)

    def start_probes(self) -> None:
        """Start requests in an open loop, so that some begin during and just after any fault."""
        self.cli.enrol_robot(PROBE_ID, "f" * 64)
        revoke_probe = partial(self.cli.change_status, PROBE_ID, "revoke")
        read_status = partial(self.cli.record_command, "status", "status")
        self.loops.start_loop(partial(self.loops.start_task, revoke_probe), PROBE_INTERVAL_S)
        for read in (self.cli.read_robots, read_status):
            self.loops.start_loop(partial(self.loops.start_task, read), 2 * PROBE_INTERVAL_S)

    def start_client_faults(self) -> None:
        """Start agent faults and key rotations, which overlap the server faults at random."""
        kinds = itertools.cycle(["freeze_agent", "kill_agent", "freeze_agent"])

        def inject_agent_fault(generator: random.Random) -> None:
            agent = generator.choice(self.agents[STEADY_AGENT_COUNT:])
            agent.inject_fault(next(kinds), generator.uniform(1, 5))

        self._start_seeded_loop("agent-faults", inject_agent_fault, 1)
        self.loops.start_task(self._rotate_keys_periodically)

    def _rotate_keys_periodically(self) -> None:
        # A Byzantine replica's forgeries are valid only in the first epoch, so separate hosts
        # prolong it.
        delay_s = self.deployment.duration_s / 2 if self.deployment.server_hosts else 0
        self.loops.stop_event.wait(delay_s)
        while not self.loops.stop_event.wait((self.deployment.duration_s - delay_s) / 9):
            self.cli.rotate_keys()

    def _start_seeded_loop(
        self, name: str, action: Callable[[random.Random], None], interval_s: float
    ) -> None:
        generator = random.Random(f"{self.deployment.seed}/{name}")
        self.loops.start_loop(partial(action, generator), interval_s)

    def _repeat_until_decided(self, robot: str, change: Json, use_cli: bool) -> None:
        outcome = None
        while outcome not in ("acknowledged", "rejected") and not self.loops.stop_event.wait(0.1):
            if use_cli and change["action"] in ("revoke", "reinstate"):
                outcome = self.cli.change_status(robot, change["action"])
            elif preview := self.console.preview_change(robot, change):
                outcome = self.console.submit_preview(preview)

    def _cycle_trust(self, agent: Agent, generator: random.Random) -> None:
        self.loops.stop_event.wait(generator.uniform(*HOLD_RANGE_S))
        use_cli, hold_s = generator.random() < 0.5, generator.uniform(*HOLD_RANGE_S)
        if generator.random() < 0.15:
            directory = self.deployment.directory / f"key-{generator.getrandbits(32):x}"
            key_hash = agent.create_directory(directory)
            change = {"action": "rotate_key", "key_hash": key_hash}
            self._repeat_until_decided(agent.robot, change, use_cli)
            self.loops.stop_event.wait(hold_s)
            agent.start_with_key(directory, key_hash)
        else:
            [(removal, restoration)] = generator.choices(CHANGE_PAIRS, [3, 1, 1])
            self._repeat_until_decided(agent.robot, removal, use_cli)
            self.loops.stop_event.wait(hold_s)
            self._repeat_until_decided(agent.robot, restoration, use_cli)

    def _race_decision(self, generator: random.Random) -> None:
        [robot] = generator.choices(CONTENDED_IDS, CONTENDED_WEIGHTS)
        [change] = generator.choices(generator.choice(CHANGE_PAIRS), [1, 3])
        delay_s, is_repeated = generator.choice([0, 0, 1.5]), generator.random() < 0.3
        if preview := self.console.preview_change(robot, change):
            self.loops.stop_event.wait(delay_s)
            # A repetition would send a decision that was reported as not sent.
            if self.console.submit_preview(preview) != "not_submitted" and is_repeated:
                self.console.submit_preview(preview, "repeated_decision")

    def _fetch_lease(self, generator: random.Random) -> None:
        [site] = generator.choices([HOME_SITE, OTHER_SITE], [7, 1])
        self.cli.fetch_lease(generator.choice(AGENT_IDS + CONTENDED_IDS), site)

    def _verify_lease(self, generator: random.Random) -> None:
        """Verify a lease when it is fresh, with one bit changed, and close to its expiry."""
        if lease := self.cli.fetch_lease(AGENT_IDS[0], HOME_SITE):
            altered = bytearray(lease)
            altered[generator.randrange(generator.choice([600, len(lease)]))] ^= 1
            self.cli.verify_lease(lease)
            self.cli.verify_lease(bytes(altered))
            self.loops.stop_event.wait(generator.uniform(2.3, 2.9))
            self.cli.verify_lease(lease)

    def _send_message(self, generator: random.Random) -> None:
        sender, receiver = generator.sample(self.agents, 2)
        sender.send_message(receiver, generator)
