"""Applies ROS 2's discovery variables, which Cyclone DDS itself ignores."""

from collections.abc import Mapping

# The participant limit is that of ROS 2 nodes, so that each side probes the other's ports.
LOCALHOST_CONFIG = """<CycloneDDS><Domain>
  <General><AllowMulticast>false</AllowMulticast></General>
  <Discovery>
    <ParticipantIndex>auto</ParticipantIndex>
    <MaxAutoParticipantIndex>32</MaxAutoParticipantIndex>
    <Peers><Peer address="localhost"/></Peers>
  </Discovery>
</Domain></CycloneDDS>"""


def create_domain_config(environment: Mapping[str, str]) -> str:
    """Return the Cyclone DDS configuration, in which $CYCLONEDDS_URI takes precedence.

    If the adapters of robots that confine ROS 2 to localhost used multicast, a host on their
    network could send them velocity commands.
    """
    is_local = environment.get("ROS_LOCALHOST_ONLY") == "1"
    is_local |= environment.get("ROS_AUTOMATIC_DISCOVERY_RANGE") in ("LOCALHOST", "OFF")
    user_config = environment.get("CYCLONEDDS_URI", "")
    return f"{LOCALHOST_CONFIG},{user_config}" if is_local else user_config
