"""The upgrade procedure of CHANGELOG.md, from the previous release."""

import shutil
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from .harness import (
    QLEASE,
    REPOSITORY,
    Cluster,
    Operator,
    Process,
    Replica,
    Sandbox,
    measure_limits,
    run_command,
    wait_for_full_speed,
    wait_until,
)
from .harness.agent import assert_full_speed
from .harness.assertions import assert_figure
from .harness.contacts import list_contact_ids, read_exposure
from .harness.fleet import list_limit_reasons, start_fleet
from .harness.vda5050 import Vehicle, import_vehicles, start_broker, start_proxy
from .test_resend import save_revocation

OLD_RULES_VERSION, NEW_RULES_VERSION = 4, 5
SITE_SLOWDOWN_MAX_S = 5


@pytest.fixture
def old(sandbox: Sandbox) -> Cluster:
    """A running cluster of the previous release, whose commands also use that release."""
    program = run_command(REPOSITORY / "testing/upgrade/build-previous-release", timeout_s=1800)
    cluster = Cluster(sandbox, program=Path(program.stdout.strip()))
    cluster.start_cluster()
    return cluster


@pytest.fixture
def new(old: Cluster) -> Operator:
    return Operator(old.sandbox, QLEASE, old.config_file)


def restart_replica(replica: Replica, program: Path, is_emptied: bool = False) -> None:
    replica.stop_process()
    if is_emptied:
        shutil.rmtree(replica.directory / "data")
    replica.command[0] = program
    replica.start_process()
    replica.wait_for_readiness()


def upgrade_together(processes: Sequence[Process]) -> None:
    def upgrade_process(process: Process) -> None:
        process.command[0] = QLEASE.with_name(Path(str(process.command[0])).name)
        process.restart_process()

    with ThreadPoolExecutor(len(processes)) as executor:
        list(executor.map(upgrade_process, processes))


def get_rules_version(operator: Operator) -> int:
    return int(operator.read_json("rules status")["active_version"])


def wait_for_activation(operator: Operator) -> None:
    wait_until(lambda: get_rules_version(operator) == NEW_RULES_VERSION, "the activation")


class Load:
    """Revokes one robot after another with `operator`, until `stop_load`."""

    def __init__(self, operator: Operator, name: str) -> None:
        self.operator, self.name = operator, name
        self.robot_ids = [f"{name}-{index:03}" for index in range(400)]
        self.is_stopped = threading.Event()

    def start_load(self) -> None:
        executor = self.operator.sandbox.enter_context(ThreadPoolExecutor())
        self.operator.sandbox.callback(self.is_stopped.set)
        self.result = executor.submit(self.revoke_robots)

    def revoke_robots(self) -> int:
        count = 0
        while not self.is_stopped.is_set():
            self.operator.submit_change("robot revoke", self.robot_ids[count])
            count += 1
        return count

    def stop_load(self) -> None:
        self.is_stopped.set()
        assert self.result.result() > 0

    def assert_applied_once(self, reader: Operator) -> None:
        count = self.result.result()
        robots = reader.read_json("robot list", *self.robot_ids)
        states = [(robot["status"], robot["version"]) for robot in robots]
        assert states == [("revoked", 2)] * count + [("active", 1)] * (len(self.robot_ids) - count)


@pytest.mark.cores(2)
@pytest.mark.parametrize("activator", ["replicas", "administrator"])
def test_replicas_upgrade_under_load(old: Cluster, new: Operator, activator: str) -> None:
    replicas, old_load, new_load = old.replicas, Load(old, "old"), Load(new, "new")
    old.import_robots(["stolen", "recalled", "scrapped", *old_load.robot_ids, *new_load.robot_ids])
    old.submit_change("robot revoke stolen")
    old.submit_change("robot retire scrapped")
    old.run_qlease("robot revoke stolen recalled --reason recall --yes --timeout 60")
    old.rotate_keys(1)
    old_load.start_load()
    new_load.start_load()

    for replica in replicas[:3]:
        restart_replica(replica, QLEASE)
    assert "expected at least 5" in new.submit_change("rules activate", check=False).stderr
    # Each build catches up from a mixed cluster, also across a rotation.
    restart_replica(replicas[6], old.program, is_emptied=True)
    restart_replica(replicas[3], QLEASE, is_emptied=True)
    old.rotate_keys(1)
    restart_replica(replicas[0], old.program, is_emptied=True)
    for index in 0, 4, 5:
        restart_replica(replicas[index], QLEASE)
    assert get_rules_version(new) == OLD_RULES_VERSION
    for replica in replicas:
        assert "invalid_" not in replica.read_log() and "equivocation" not in replica.read_log()

    # A command line of the previous release cannot read the receipts of the new rules.
    old_load.stop_load()
    if activator == "administrator":
        new.submit_change("rules activate")
        new.submit_change("limit reset --site north")
        replicas[6].wait_for_log("invalid_")
    restart_replica(replicas[6], QLEASE)
    wait_for_activation(new)

    # With two replicas stopped, an acknowledgement needs the same log hash from all of the others.
    for stopped_replicas in replicas[:2], replicas[2:4]:
        for replica in stopped_replicas:
            replica.stop_process()
        new.submit_change("limit reset --site north")
        old.start_replicas()
    new_load.stop_load()
    old_load.assert_applied_once(new)
    new_load.assert_applied_once(new)

    (recall,) = new.read_json("audit list --robot recalled --reason RECALL")
    assert recall in new.read_json("audit list --from 1")
    new.submit_change("robot reinstate --revoked-by", recall["digest"], check=False)
    statuses = new.get_robot_statuses()
    assert (statuses["recalled"], statuses["stolen"]) == ("active", "revoked")
    new.run_qlease("audit export --out audit.archive")
    new.run_qlease("audit verify audit.archive --trust-bundle", old.trust_bundle_file)


@pytest.mark.cores(2)
def test_fleet_upgrades_with_one_slowdown(old: Cluster, new: Operator) -> None:
    gateways = old.start_gateways()
    agents = start_fleet(old, 12)
    with assert_full_speed(agents[:-1]):
        restart_replica(old.replicas[0], QLEASE)
        new.submit_change("robot revoke", agents[-1].robot_id)
        revoked_agent = agents.pop()
        wait_until(lambda: not revoked_agent.has_lease(), "the end of the lease", 5)
        time.sleep(5)

    start_time = time.monotonic()
    upgrade_together([*old.replicas[1:], *gateways, *agents, revoked_agent])
    wait_until(lambda: not any(list_limit_reasons(agents)), "full speed")
    assert_figure("slowdown, s", time.monotonic() - start_time, maximum=SITE_SLOWDOWN_MAX_S)
    with assert_full_speed(agents):
        wait_for_activation(new)
        old.start_replicas()
    wait_for_full_speed(agents)
    gateways[0].stop_process()
    limited_s, description = measure_limits(agents, 12)
    assert limited_s == 0, description
    assert revoked_agent.is_running() and not revoked_agent.has_lease()


def test_saved_revocations_and_retired_robots_outlast_each_step(
    old: Cluster, new: Operator
) -> None:
    robot_ids = ["before", "during", "after", "reinstated", "retired"]
    import_vehicles(old, {robot_id: robot_id for robot_id in robot_ids})
    old.submit_change("robot retire retired")
    digests = [save_revocation(old, ids) for ids in ("before", "during", "after reinstated")]
    for command in "revoke", "reinstate":
        old.submit_change(f"robot {command} reinstated")

    for digest, replicas in zip(digests, (old.replicas[:3], old.replicas[3:]), strict=False):
        new.run_qlease("decision resend", digest)
        assert new.read_json("robot explain retired", check=False)["former_site"] == "north"
        result = new.submit_change("robot reinstate before", check=False)
        assert "upgrade is not complete" in result.stderr
        for replica in replicas:
            restart_replica(replica, QLEASE)
    wait_for_activation(new)
    assert "`reinstate` to reinstated" in new.run_qlease("decision resend", check=False).stderr
    expected = dict.fromkeys(robot_ids, "revoked") | {"reinstated": "active", "retired": "retired"}
    assert new.get_robot_statuses() == expected
    start_broker(old.sandbox)
    start_proxy(new)
    Vehicle(old.sandbox, "retired").wait_for_pause()


def test_stored_contacts_survive_the_upgrade_of_their_gateway(old: Cluster, new: Operator) -> None:
    def has_contact(operator: Operator, subject: str, expected: str) -> bool:
        return list_contact_ids(read_exposure(operator, subject)) == [expected]

    (gateway,) = old.start_gateways(1)
    old.import_robots(["suspect"])
    (witness,) = old.start_agents("witness")
    witness.check_surroundings(["suspect"])
    wait_until(lambda: has_contact(old, "suspect", "witness"), "the contact is reported")
    witness.kill_process()
    upgrade_together([*old.replicas, gateway])
    wait_until(lambda: has_contact(new, "suspect", "witness"), "the contact is loaded", 15)
    assert has_contact(new, "witness", "suspect")
