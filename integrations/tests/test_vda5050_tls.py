"""The VDA 5050 bridge against a mosquitto that requires TLS and a password."""

import getpass
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import QLEASE, SITE, Process, Workspace, wait_until
from qlease_vda5050.main import parse_arguments

CREDENTIALS = {"MQTT_USERNAME": "bridge", "MQTT_PASSWORD": "test-password"}
OPTIONS = [f"--site={SITE}", "--vda-version=3.0.0", f"--qlease={QLEASE}"]


def create_certificate(path: Path, subject_name: str) -> Path:
    """Write a self-signed certificate to `path`, and its key beside it."""
    command = "openssl req -x509 -newkey ed25519 -nodes -days 1 -subj /CN=broker"
    options = ["-addext", f"subjectAltName={subject_name}"]
    subprocess.run([*command.split(), *options, "-out", path, "-keyout", f"{path}.key"], check=True)
    return path


def start_broker_and_bridge(
    workspace: Workspace, certificate: Path, ca_file: Path
) -> tuple[Process, Process]:
    password_file = workspace.directory / "passwords"
    subprocess.run(
        ["mosquitto_passwd", "-c", "-b", password_file, *CREDENTIALS.values()], check=True
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    config_path = workspace.directory / "mosquitto.conf"
    config_path.write_text(
        f"user {getpass.getuser()}\npassword_file {password_file}\nlistener {port} 127.0.0.1\n"
        f"certfile {certificate}\nkeyfile {certificate}.key\n"
    )
    broker = workspace.start_program(
        shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-v", "-c", config_path
    )
    bridge = workspace.start_program(
        Path(sys.executable).with_name("qlease-vda5050"),
        *OPTIONS,
        "--broker-host=127.0.0.1",
        f"--broker-port={port}",
        f"--ca-file={ca_file}",
    )
    return broker, bridge


def test_pause_is_published_over_tls_with_a_password(workspace: Workspace) -> None:
    workspace.environment |= CREDENTIALS
    certificate = create_certificate(workspace.directory / "broker.pem", "IP:127.0.0.1")
    broker, _ = start_broker_and_bridge(workspace, certificate, certificate)
    robot_id = workspace.enrol_robot("vda5050.manufacturer=acme", "vda5050.serial_number=tls")
    workspace.revoke_robot(robot_id)
    workspace.callback(workspace.run_qlease, "robot", "retire", robot_id, "--reason=test", "--yes")
    wait_until(lambda: "vda5050/v3/acme/tls/instantActions" in broker.read_log())


@pytest.mark.parametrize(
    ("subject_name", "is_trusted", "expected_error"),
    [
        ("IP:127.0.0.1", False, "self-signed certificate"),
        ("DNS:other.example", True, "IP address mismatch"),
        ("IP:127.0.0.1", True, "Not authorized"),
    ],
)
def test_wrong_certificate_or_password_is_refused_and_logged(
    workspace: Workspace, subject_name: str, is_trusted: bool, expected_error: str
) -> None:
    workspace.environment |= CREDENTIALS | {"MQTT_PASSWORD": "wrong"}
    certificate = create_certificate(workspace.directory / "broker.pem", subject_name)
    other = create_certificate(workspace.directory / "other.pem", subject_name)
    _, bridge = start_broker_and_bridge(
        workspace, certificate, certificate if is_trusted else other
    )
    wait_until(lambda: expected_error in bridge.read_log(), timeout_s=20)


def test_password_for_a_remote_broker_needs_tls_or_an_option(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def parse_port(*options: str) -> int:
        monkeypatch.setattr(sys, "argv", ["qlease-vda5050", *OPTIONS, *options])
        return int(parse_arguments().broker_port)

    monkeypatch.setenv("MQTT_PASSWORD", "test-password")
    with pytest.raises(SystemExit):
        parse_port("--broker-host=broker.example")
    assert parse_port("--broker-host=localhost") == 1883
    assert parse_port("--broker-host=broker.example", "--allow-plaintext-password") == 1883
    assert parse_port("--broker-host=broker.example", f"--ca-file={__file__}") == 8883
