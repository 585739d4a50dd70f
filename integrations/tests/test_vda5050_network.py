"""The VDA 5050 bridge against a broker that ends the MQTT library's network thread."""

import socket
import sys
from pathlib import Path

from harness import QLEASE, SITE, Workspace

CONNACK_IDENTIFIER_REJECTED = bytes([0x20, 2, 0, 2])
TIMEOUT_S = 30


def test_bridge_exits_when_its_network_thread_dies(workspace: Workspace) -> None:
    """Paho reconnects at once after this refusal, and does not catch a failure of that attempt."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        bridge = workspace.start_program(
            Path(sys.executable).with_name("qlease-vda5050"),
            f"--site={SITE}",
            "--vda-version=3.0.0",
            f"--qlease={QLEASE}",
            "--broker-host=127.0.0.1",
            f"--broker-port={listener.getsockname()[1]}",
        )
        listener.settimeout(TIMEOUT_S)
        connection, _ = listener.accept()
    with connection:
        connection.recv(1024)
        connection.sendall(CONNACK_IDENTIFIER_REJECTED)
        assert bridge.popen.wait(TIMEOUT_S) == 1
    assert "a thread of the bridge stopped" in bridge.read_log()
