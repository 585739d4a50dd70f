"""The proxy pauses the virtual robot of vda-5050-lib through Mosquitto."""

import json
import signal
import uuid
from pathlib import Path

import pytest

from .harness import Cluster, assert_holds, wait_until
from .harness.vda5050 import (
    Observer,
    get_topic_prefix,
    import_vehicles,
    start_broker,
    start_proxy,
    start_virtual_robot,
    validate_message,
)


class Warehouse:
    """A broker, the proxy, virtual robots, and an observer of their messages."""

    def __init__(self, cluster: Cluster, version: str, *options: str, prefix: str = "") -> None:
        self.cluster, self.version = cluster, version
        self.prefix = prefix or get_topic_prefix(version)
        self.broker = start_broker(cluster.sandbox)
        self.observer = Observer(cluster.sandbox)
        self.proxy = start_proxy(cluster, *options, versions=[version])

    def start_robot(self, name: str) -> None:
        start_virtual_robot(self.cluster.sandbox, name, self.version, self.prefix.split("/")[0])
        wait_until(lambda: f"{self.prefix}/acme/{name}/state" in self.observer.messages, "a state")
        import_vehicles(self.cluster, {name: name})

    def is_paused(self, name: str) -> bool:
        return bool(self.observer.messages[f"{self.prefix}/acme/{name}/state"].get("paused"))

    def resume_robot(self, name: str) -> None:
        """Sends stopPause, as a fleet manager would."""
        topic = f"{self.prefix}/acme/{name}/instantActions"
        action = {"actionType": "stopPause", "actionId": str(uuid.uuid4()), "blockingType": "NONE"}
        header = {"headerId": 0, "timestamp": "2026-01-01T00:00:00.00Z", "version": self.version}
        message = {**header, "manufacturer": "acme", "serialNumber": name, "actions": [action]}
        self.observer.client.publish(topic, json.dumps(message))


@pytest.mark.parametrize("version", ["2.1.0", "3.0.0"])
def test_revoked_robot_is_paused_across_a_broker_restart(cluster: Cluster, version: str) -> None:
    warehouse = Warehouse(cluster, version)
    observer = warehouse.observer
    warehouse.start_robot("revoked")
    warehouse.start_robot("active")
    warehouse.broker.stop_process()
    cluster.submit_change("robot revoke revoked")
    warehouse.proxy.wait_for_log("robot revoked is revoked")
    warehouse.broker.start_process()
    wait_until(lambda: warehouse.is_paused("revoked"), "the pause")
    wait_until(observer.check_silence, "the actions end")

    warehouse.resume_robot("revoked")
    expected = [("revoked", "stopPause"), ("revoked", "startPause")]
    wait_until(lambda: observer.list_action_types()[-2:] == expected, "a new pause")
    message = observer.messages[f"{warehouse.prefix}/acme/revoked/instantActions"]
    validate_message(version, "instantActions", message)
    cluster.submit_change("robot reinstate revoked")
    wait_until(observer.check_silence, "the actions end")
    assert (warehouse.is_paused("revoked"), warehouse.is_paused("active")) == (True, False)
    assert [item for item in observer.list_action_types() if item != expected[1]] == expected[:1]


def test_vehicle_of_version_2_0_is_paused_despite_a_trailing_slash(cluster: Cluster) -> None:
    options = ["--topic-prefix=site/v2/", f"--qlease={cluster.program}"]
    warehouse = Warehouse(cluster, "2.0.0", *options, prefix="site/v2")
    warehouse.start_robot("old")
    cluster.submit_change("robot revoke old")
    wait_until(lambda: warehouse.is_paused("old"), "the pause")


def test_patch_version_has_the_topics_of_its_major_version(cluster: Cluster) -> None:
    observer = Warehouse(cluster, "3.0.1").observer
    import_vehicles(cluster, {"new": "new"})
    cluster.submit_change("robot revoke new")
    wait_until(lambda: "vda5050/v3/acme/new/instantActions" in observer.messages, "the action")
    assert observer.list_action_types()[0] == ("new", "startPause")


def test_retired_robot_is_paused_until_its_vehicle_is_enrolled_again(cluster: Cluster) -> None:
    warehouse = Warehouse(cluster, "3.0.0")
    warehouse.start_robot("retired")
    cluster.submit_change("robot retire retired")
    wait_until(lambda: warehouse.is_paused("retired"), "the pause")

    assert warehouse.proxy.stop_process() == 0
    warehouse.resume_robot("retired")
    wait_until(lambda: not warehouse.is_paused("retired"), "the vehicle resumes")
    warehouse.proxy.start_process()
    wait_until(lambda: warehouse.is_paused("retired"), "the new proxy pauses it")

    def resume_without_a_new_pause() -> bool:
        warehouse.resume_robot("retired")
        wait_until(warehouse.observer.check_silence, "the actions end")
        return not warehouse.is_paused("retired")

    import_vehicles(cluster, {"successor": "retired"})
    wait_until(resume_without_a_new_pause, "the successor is not paused")


def test_unanswered_pause_of_version_2_0_is_sent_in_each_form(cluster: Cluster) -> None:
    observer = Warehouse(cluster, "2.0.0").observer
    import_vehicles(cluster, {"strict": "strict"})
    cluster.submit_change("robot revoke strict")
    wait_until(lambda: len({frozenset(item) for _, item in observer.actions}) == 3, "3 forms", 30)


def test_pause_that_the_broker_denies_is_an_error(cluster: Cluster) -> None:
    warehouse = Warehouse(cluster, "2.1.0")
    warehouse.start_robot("denied")
    warehouse.broker.stop_process()
    # An empty access control list denies every topic.
    start_broker(cluster.sandbox, "listener 1883 127.0.0.1", "acl_file /dev/null")
    cluster.submit_change("robot revoke denied")
    warehouse.proxy.wait_for_log("acme/denied is not paused")
    assert not warehouse.is_paused("denied")


def test_outage_pauses_no_robot(cluster: Cluster) -> None:
    warehouse = Warehouse(cluster, "3.0.0")
    warehouse.start_robot("active")
    for replica in cluster.replicas:
        replica.kill_process()
    warehouse.proxy.wait_for_log("cannot read revocations")
    warehouse.proxy.popen.send_signal(signal.SIGHUP)
    assert_holds(lambda: not warehouse.observer.actions, "no action is sent", 2.5)
    assert not warehouse.is_paused("active")
    assert warehouse.proxy.is_running()


def test_proxy_follows_its_configuration_to_another_cluster(cluster: Cluster) -> None:
    other = Cluster(cluster.sandbox, name="other", first_port=7700)
    other.start_cluster()
    link = Path("current")
    link.symlink_to(cluster.config_file.absolute().parent)
    warehouse = Warehouse(cluster, "3.0.0", f"--config={link / cluster.config_file.name}")
    for source, name in (cluster, "first"), (other, "second"):
        Path("next").symlink_to(source.config_file.absolute().parent)
        Path("next").replace(link)
        import_vehicles(source, {name: name})
        source.submit_change("robot revoke", name)
        warehouse.proxy.wait_for_log(f"robot {name} is revoked")
    wait_until(
        lambda: ("second", "startPause") in warehouse.observer.list_action_types(), "a pause"
    )
    assert "cluster ID has changed" in warehouse.proxy.read_log()
