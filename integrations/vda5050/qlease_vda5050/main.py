"""Pause the revoked and retired robots of one site through VDA 5050.

QLEASE_CONFIG names an operator configuration; the viewer role is sufficient. MQTT_USERNAME and
MQTT_PASSWORD hold the broker credentials, if it needs any, and MQTT_KEY_PASSWORD that of
an encrypted --key-file.
"""

import argparse
import contextlib
import logging
import os
import re
import shutil
import signal
import sys
import threading
import time

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from qlease_vda5050.bridge import PauseBridge
from qlease_vda5050.logs import configure_logging
from qlease_vda5050.registry import follow_registry

logger = logging.getLogger(__name__)

TOPIC_PREFIXES = {"2": "uagv/v2", "3": "vda5050/v3"}

PAUSE_POLL_INTERVAL_S = 0.1
RECONNECT_DELAY_MAX_S = 2
# Paho closes a connection after at most twice this time without an answer.
KEEPALIVE_S = 4
# Without a session, the bridge logs an error at this interval.
SESSION_ERROR_INTERVAL_S = 10

MQTT_PORT = 1883
MQTT_TLS_PORT = 8883
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    configure_logging()
    arguments = parse_arguments()
    client = create_client(arguments)
    bridge = PauseBridge(
        client,
        arguments.vda_version,
        arguments.topic_prefix.rstrip("/") or TOPIC_PREFIXES[arguments.vda_version[0]],
    )
    # Paho has no handle of its network thread, which any unexpected exception ends.
    failures: list[threading.ExceptHookArgs] = []
    threading.excepthook = failures.append
    client.connect_async(arguments.broker_host, arguments.broker_port, KEEPALIVE_S)
    client.loop_start()
    registry_arguments = (arguments.qlease, arguments.site, bridge.set_vehicles)
    threading.Thread(target=follow_registry, args=registry_arguments, daemon=True).start()
    error_time = time.monotonic() + SESSION_ERROR_INTERVAL_S
    with contextlib.suppress(KeyboardInterrupt):
        while not failures:
            bridge.send_pauses()
            if client.is_connected() or time.monotonic() >= error_time:
                error_time = time.monotonic() + SESSION_ERROR_INTERVAL_S
                if not client.is_connected():
                    logger.error("the broker accepts no session, so no vehicle can be paused")
            time.sleep(PAUSE_POLL_INTERVAL_S)
        raise RuntimeError("a thread of the bridge stopped") from failures[0].exc_value


def create_client(arguments: argparse.Namespace) -> Client:
    client = Client(CallbackAPIVersion.VERSION2)
    client.username_pw_set(os.getenv("MQTT_USERNAME") or None, os.getenv("MQTT_PASSWORD") or None)
    client.reconnect_delay_set(max_delay=RECONNECT_DELAY_MAX_S)
    # Paho passes no cause, but calls this while it handles the exception.
    client.on_connect_fail = lambda *_: logger.warning(
        "cannot connect to the broker: %s", sys.exc_info()[1]
    )
    client.on_disconnect = lambda _client, _userdata, _flags, reason, _properties: logger.warning(
        "the connection to the broker has ended: %s", reason
    )
    # With TLS 1.3, the refusal of a client certificate follows the handshake. Only Paho sees it.
    paho_logger = logging.getLogger("paho")
    paho_logger.setLevel(logging.WARNING)
    client.enable_logger(paho_logger)
    if arguments.ca_file is not None:
        try:
            client.tls_set(
                arguments.ca_file,
                arguments.certificate_file,
                arguments.key_file,
                keyfile_password=os.getenv("MQTT_KEY_PASSWORD", ""),
            )
        except OSError as error:
            sys.exit(f"error: cannot load --ca-file, --certificate-file or --key-file: {error}")
    return client


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site", required=True)
    parser.add_argument("--vda-version", required=True, help="2.x.y or 3.x.y, such as 2.1.0")
    parser.add_argument("--broker-host", required=True)
    parser.add_argument(
        "--broker-port", type=int, help=f"default: {MQTT_PORT}, or {MQTT_TLS_PORT} with --ca-file"
    )
    parser.add_argument("--ca-file", help="use TLS, and trust the certificates in this file")
    parser.add_argument("--certificate-file", help="present this client certificate (PEM)")
    parser.add_argument("--key-file", help="its private key, unless --certificate-file holds it")
    parser.add_argument(
        "--allow-plaintext-password",
        action="store_true",
        help="send MQTT_PASSWORD to another host without TLS",
    )
    parser.add_argument(
        "--topic-prefix", default="", help=f"default by major version: {TOPIC_PREFIXES}"
    )
    parser.add_argument("--qlease", default="qlease", help="path of the qlease program")
    arguments = parser.parse_args()
    if not re.fullmatch(r"[23]\.[0-9]+\.[0-9]+", arguments.vda_version):
        parser.error(f"--vda-version is {arguments.vda_version!r}, expected 2.x.y or 3.x.y")
    has_tls = arguments.ca_file is not None
    if arguments.certificate_file is not None and not has_tls:
        parser.error("--certificate-file requires --ca-file")
    if arguments.key_file is not None and arguments.certificate_file is None:
        parser.error("--key-file requires --certificate-file")
    if arguments.broker_port is None:
        arguments.broker_port = MQTT_TLS_PORT if has_tls else MQTT_PORT
    if os.environ.get("MQTT_PASSWORD") and not (
        has_tls or arguments.allow_plaintext_password or arguments.broker_host in LOOPBACK_HOSTS
    ):
        parser.error("MQTT_PASSWORD requires --ca-file or --allow-plaintext-password")
    if not 1 <= arguments.broker_port <= 65535:
        parser.error(f"--broker-port is {arguments.broker_port}, expected 1 to 65535")
    if not set(arguments.topic_prefix).isdisjoint("+#"):
        parser.error(f"--topic-prefix {arguments.topic_prefix!r} contains an MQTT wildcard")
    if shutil.which(arguments.qlease) is None:
        parser.error(f"--qlease {arguments.qlease!r} is not an executable")
    return arguments
