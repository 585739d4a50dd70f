"""The proxy's connection to the broker: TLS, passwords and protocol versions."""

import os
import socket
import subprocess

import pytest

from .harness import QLEASE, Cluster, Process, Sandbox, TcpProxy, run_command
from .harness.vda5050 import PASSWORD, Vehicle, import_vehicles, start_broker, start_proxy

CONNACK_VERSION_REFUSED = bytes([0x20, 2, 0, 1])
CONNACK_IDENTIFIER_REJECTED = bytes([0x20, 2, 0, 2])
VERSION_5_HEADER = b"\0\4MQTT\5"


def create_certificate(name: str, subject_name: str = "IP:127.0.0.1") -> None:
    """Writes the self-signed `name`.pem and `name`.key."""
    run_command(
        "openssl req -x509 -newkey ed25519 -nodes -days 1 -subj /CN=broker",
        *("-addext", f"subjectAltName={subject_name}", "-out", f"{name}.pem"),
        *("-keyout", f"{name}.key"),
    )


def start_tls_broker(sandbox: Sandbox, *settings: str) -> Process:
    run_command("mosquitto_passwd -c -b passwords proxy", PASSWORD)
    tls_settings = ["cafile broker.pem", "certfile broker.pem", "keyfile broker.key"]
    listener = ["password_file passwords", "listener 8883 127.0.0.1", *tls_settings]
    return start_broker(sandbox, "log_type all", *listener, *settings)


def revoke_vehicle(cluster: Cluster) -> None:
    import_vehicles(cluster, {"amr-1": "A17"})
    cluster.submit_change("robot revoke amr-1")


def test_pause_is_published_over_tls_with_a_password_and_an_encrypted_key(cluster: Cluster) -> None:
    create_certificate("broker")
    run_command("openssl pkcs8 -topk8 -in broker.key -out encrypted.key -passout pass:secret")
    broker = start_tls_broker(cluster.sandbox, "require_certificate true")
    options = ["--ca-file=broker.pem", "--certificate-file=broker.pem", "--key-file=encrypted.key"]
    refused = start_proxy(cluster, *options, MQTT_KEY_PASSWORD="wrong")
    credentials = {"MQTT_USERNAME": "proxy", "MQTT_PASSWORD": PASSWORD}
    start_proxy(cluster, *options, versions=["3.0.0"], MQTT_KEY_PASSWORD="secret", **credentials)
    revoke_vehicle(cluster)
    broker.wait_for_log("vda5050/v3/acme/A17/instantActions")
    assert refused.wait_for_exit() == 1
    assert "MQTT_KEY_PASSWORD does not decrypt it" in refused.read_log()


@pytest.mark.parametrize(
    ("subject_name", "ca_name", "expected_error"),
    [
        ("IP:127.0.0.1", "other", "invalid peer certificate: UnknownIssuer"),
        ("DNS:other.example", "broker", 'certificate not valid for name "127.0.0.1"'),
        ("IP:127.0.0.1", "broker", "the broker refuses the credentials"),
    ],
)
def test_wrong_certificate_or_password_is_refused_and_logged(
    shared_cluster: Cluster, subject_name: str, ca_name: str, expected_error: str
) -> None:
    for name in "broker", "other":
        create_certificate(name, subject_name)
    start_tls_broker(shared_cluster.sandbox)
    credentials = {"MQTT_USERNAME": "proxy", "MQTT_PASSWORD": "wrong"}
    proxy = start_proxy(
        shared_cluster, f"--ca-file={ca_name}.pem", versions=["3.0.0"], **credentials
    )
    proxy.wait_for_log(expected_error, 20)


def test_expired_self_signed_certificate_is_refused(shared_cluster: Cluster) -> None:
    create_certificate("broker")
    run_command("openssl x509 -in broker.pem -key broker.key -days -1 -out broker.pem")
    start_tls_broker(shared_cluster.sandbox)
    start_proxy(shared_cluster, "--ca-file=broker.pem").wait_for_log("invalid peer certificate", 20)


def test_password_for_a_remote_broker_needs_tls_or_an_option(sandbox: Sandbox) -> None:
    result = run_command(
        QLEASE.with_name("qlease-vda5050"),
        *("--site=north", "--config=absent", "--vda-version=3.0.0", "--broker-host=broker.example"),
        check=False,
        environment={"MQTT_PASSWORD": PASSWORD},
    )
    assert result.returncode == 2
    assert "MQTT_PASSWORD requires --ca-file or --allow-plaintext-password" in result.stderr


def test_proxy_connects_again_after_a_rejected_identifier(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 1883)) as listener:
        proxy = start_proxy(cluster)
        listener.settimeout(30)
        connection, _ = listener.accept()
    with connection:
        connection.recv(1024)
        connection.sendall(CONNACK_IDENTIFIER_REJECTED)
        proxy.wait_for_log("cannot connect to the broker")
    start_broker(cluster.sandbox)
    vehicle = Vehicle(cluster.sandbox, "A17")
    revoke_vehicle(cluster)
    vehicle.wait_for_confirmation(proxy)


class Version3Broker(TcpProxy):
    """Refuses MQTT 5, as an older broker does."""

    def serve_client(self, client: socket.socket) -> None:
        if VERSION_5_HEADER not in client.recv(1024, socket.MSG_PEEK):
            return super().serve_client(client)
        with client:
            client.recv(1024)
            client.sendall(CONNACK_VERSION_REFUSED)


def test_broker_without_mqtt_5_pauses_vehicles(cluster: Cluster) -> None:
    start_broker(cluster.sandbox)
    port = Version3Broker(cluster.sandbox, 1883).address.split(":")[1]
    vehicle, proxy = Vehicle(cluster.sandbox, "A17"), start_proxy(cluster, f"--broker-port={port}")
    revoke_vehicle(cluster)
    vehicle.wait_for_confirmation(proxy)


def test_blocked_standard_error_delays_no_pause(cluster: Cluster) -> None:
    start_broker(cluster.sandbox)
    import_vehicles(cluster, {f"v-{index}": f"{index:0100}" for index in range(1000)})
    cluster.submit_change("robot revoke --site north")
    command = [str(QLEASE.with_name("qlease-vda5050")), "--site=north", "--vda-version=2.1.0"]
    with subprocess.Popen(
        [*command, "--broker-host=127.0.0.1"],
        env=os.environ | cluster.environment,
        stderr=subprocess.PIPE,
    ) as process:
        try:
            vehicle = Vehicle(cluster.sandbox, "A17")
            revoke_vehicle(cluster)
            vehicle.wait_for_pause()
        finally:
            process.kill()
