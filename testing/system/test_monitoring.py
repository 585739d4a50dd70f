"""Who can read the servers' monitoring endpoints, and what they give."""

import socket
import tomllib
from pathlib import Path

import pytest

from .harness import QLEASE, REPOSITORY, Cluster, Sandbox, run_command, update_config, wait_until

OTHER_HOST_IP = "192.0.2.1"
TOKEN = "Vq3-scraper-token-0001"
TLS_FILES = {"certificate_file": "tls.crt", "key_file": "tls.key", "token_file": "tls.token"}


def create_certificate(directory: Path) -> None:
    run_command(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=server",
        *("-addext", f"subjectAltName=IP:{OTHER_HOST_IP}"),
        *("-keyout", directory / "tls.key", "-out", directory / "tls.crt"),
    )


def get_status(url: str, *options: object) -> int:
    """Returns 0 if no response arrives."""
    command = "curl --silent --noproxy * --output /dev/null --write-out %{http_code}"
    return int(run_command(command, *options, url, check=False).stdout)


def test_other_host_needs_tls_and_the_token(cluster: Cluster) -> None:
    run_command(f"ip address add {OTHER_HOST_IP}/32 dev lo")
    (gateway,) = cluster.start_gateways(1)
    for server in (gateway, cluster.replicas[0]):
        address, directory = f"{OTHER_HOST_IP}:{server.monitoring_port}", server.directory
        update_config(
            server.config_file,
            monitoring_address=f"0.0.0.0:{server.monitoring_port}",
            monitoring_tls=TLS_FILES,
        )
        create_certificate(directory)
        (directory / "tls.token").write_text("\n")
        server.restart_process()
        assert server.wait_for_exit() == 1
        assert "expected a token of at least" in server.read_log()
        report = cluster.run_qlease("doctor", server.config_file, check=False)
        assert "expected a token of at least" in report.stdout

        (directory / "tls.token").write_text(f"\ufeff{TOKEN}\r\n")
        server.start_process()
        server.wait_for_readiness()
        tls = ("--cacert", directory / "tls.crt")
        with socket.create_connection((OTHER_HOST_IP, server.monitoring_port)):
            for path in ("metrics", "readyz", "livez"):
                assert get_status(f"http://{address}/{path}", "--oauth2-bearer", TOKEN) == 403
                url = f"https://{address}/{path}"
                assert get_status(url, *tls) == 401
                assert get_status(url, *tls, "--oauth2-bearer", TOKEN.lower()) == 401
                assert get_status(url, *tls, "--oauth2-bearer", TOKEN) == 200

        create_certificate(directory)
        (directory / "tls.token").write_text(TOKEN[::-1])
        assert get_status(url, *tls, "--oauth2-bearer", TOKEN) == 401
        assert get_status(url, *tls, "--oauth2-bearer", TOKEN[::-1]) == 200


@pytest.mark.parametrize(("has_tls", "expected_ip"), [(False, "127.0.0.1"), (True, "0.0.0.0")])
def test_generated_address_is_loopback_without_tls(
    sandbox: Sandbox, has_tls: bool, expected_ip: str
) -> None:
    text = (REPOSITORY / "deploy/deployment.toml").read_text()
    Path("deployment.toml").write_text(text.replace("# monitoring_tls", "monitoring_tls", has_tls))
    run_command(QLEASE, "config", "generate", "deployment.toml", "--out-dir=fleet")
    configs = [tomllib.loads(path.read_text()) for path in Path("fleet/hosts").glob("*/*.toml")]
    assert len(configs) == 19
    for config in configs:
        assert config["monitoring_address"].startswith(f"{expected_ip}:")
        assert ("monitoring_tls" in config) == has_tls


def test_ending_admission_has_the_series_that_its_alert_reads(cluster: Cluster) -> None:
    cluster.import_robots(["amr-1"])
    cluster.submit_change("robot admit amr-1 --to-zone aisle --until 1d")
    metric = 'qlease_replica_ending_admissions{site="north"}'
    wait_until(lambda: cluster.replicas[0].read_metric(metric) == 1, f"{metric} is 1")
