"""Applies ROS 2's discovery variables, which Cyclone DDS itself ignores."""

import contextlib
from collections.abc import Mapping

from cyclonedds.core import DDSException
from cyclonedds.domain import Domain

# Where loopback supports multicast, a confined node listens on no well-known unicast port.
LOOPBACK_INTERFACE_CONFIG = """<CycloneDDS><Domain><General>
  <Interfaces><NetworkInterface address="127.0.0.1"/></Interfaces>
  <AllowMulticast>spdp</AllowMulticast>
</General></Domain></CycloneDDS>"""

# The participant limit covers a domain's 250 ports, so the adapter probes every local node.
LOCALHOST_CONFIG = """<CycloneDDS><Domain>
  <General><AllowMulticast>false</AllowMulticast></General>
  <Discovery>
    <ParticipantIndex>auto</ParticipantIndex>
    <MaxAutoParticipantIndex>119</MaxAutoParticipantIndex>
    <Peers><Peer address="localhost"/></Peers>
  </Discovery>
</Domain></CycloneDDS>"""


def create_domain(domain_id: int, environment: Mapping[str, str]) -> Domain:
    """Create the domain, on the loopback interface if ROS 2 nodes are confined to that."""
    if environment.get("ROS_LOCALHOST_ONLY") == "1":
        user_config = environment.get("CYCLONEDDS_URI", "")
        # Cyclone DDS refuses the interface if $CYCLONEDDS_URI already selects it.
        with contextlib.suppress(DDSException):
            return Domain(
                domain_id, f"{LOCALHOST_CONFIG},{LOOPBACK_INTERFACE_CONFIG},{user_config}"
            )
    return Domain(domain_id, create_domain_config(environment))


def create_domain_config(environment: Mapping[str, str]) -> str:
    """Return the Cyclone DDS configuration, in which $CYCLONEDDS_URI takes precedence.

    If the adapters of robots that confine ROS 2 to localhost used multicast, a host on their
    network could send them velocity commands.
    """
    is_local = environment.get("ROS_LOCALHOST_ONLY") == "1"
    is_local |= environment.get("ROS_AUTOMATIC_DISCOVERY_RANGE") in ("LOCALHOST", "OFF")
    user_config = environment.get("CYCLONEDDS_URI", "")
    return f"{LOCALHOST_CONFIG},{user_config}" if is_local else user_config
