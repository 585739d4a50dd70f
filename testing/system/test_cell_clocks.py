"""The generated chrony configuration of a cell, with real chronyd processes on virtual clocks.

Replicas must be within 50 ms of the cell's time, which they are while no two differ by more.
"""

import os
import random
from collections.abc import Iterable
from pathlib import Path

import pytest

from .harness import QLEASE, Sandbox, run_command
from .harness.assertions import assert_figure
from .harness.virtual_time import NETWORK, VirtualTime

REPLICA_HOSTS, GATEWAY_HOST, ROBOT, OUTSIDE_HOSTS = (1, 2, 3, 4), 5, 6, (7, 8, 9)
HOUR_S, DAY_S = 3600, 86400
SAMPLE_INTERVAL_S = 30

pytestmark = pytest.mark.timeout(600, method="thread")


class CellClocks(VirtualTime):
    """A cell whose hosts have followed outside time for two hours."""

    def __init__(self, sandbox: Sandbox) -> None:
        super().__init__(sandbox)
        self.random = random.Random(os.environ.get("QLEASE_TEST_SEED", "1"))
        self.generate_files()
        for host in OUTSIDE_HOSTS:
            self.world.clocks[host].is_outside = True
            self.boot_host(host)
        for host in *REPLICA_HOSTS, GATEWAY_HOST, ROBOT:
            self.world.clocks[host].error_ppm = self.random.uniform(-50, 50)
            self.reboot_host(host)
        self.advance_time(2 * HOUR_S)

    def generate_files(self) -> None:
        replicas = ", ".join(f'{{ host = "{NETWORK}.{host}" }}' for host in (1, 1, 2, 2, 3, 3, 4))
        gateways = f'{{ host = "{NETWORK}.4" }}, {{ host = "{NETWORK}.{GATEWAY_HOST}" }}'
        Path("deployment.toml").write_text(f"""
            format_version = 1
            package_file = "qlease.deb"
            operator_key_file = "operator.key"
            administrators = {{ admin = "operator.pub" }}
            time_servers = {[f"{NETWORK}.{host}" for host in OUTSIDE_HOSTS]}
            [cells.north]
            replicas = [{replicas}]
            sites = [{{ name = "north", zones = ["dock"], gateways = [{gateways}] }}]""")
        run_command(QLEASE, "config", "generate", "deployment.toml", "--out-dir=fleet")
        for host in *REPLICA_HOSTS, GATEWAY_HOST:
            self.configure_host(host, Path(f"fleet/cells/north/hosts/{NETWORK}.{host}/chrony"))
        self.configure_host(ROBOT, Path("fleet/cells/north/robots"))
        Path("outside").mkdir()
        Path("outside/chrony.conf").write_text("local stratum 2\nallow\n")
        for host in OUTSIDE_HOSTS:
            self.configure_host(host, Path("outside"))

    def reboot_host(self, host: int) -> None:
        """The host boots with an error of up to 5 s."""
        self.shut_down_host(host)
        self.world.clocks[host].offset_s += self.random.uniform(-5, 5)
        self.boot_host(host)

    def cut_wan(self, drift_sign: int = 1) -> None:
        """The oscillators also change, as with the temperature, and the leader's the most."""
        self.world.is_cut = True
        for host in REPLICA_HOSTS:
            change_ppm = 10 * drift_sign if host == 1 else self.random.uniform(-10, 10)
            self.world.clocks[host].error_ppm += change_ppm

    def get_offset_s(self) -> float:
        return float(self.world.clocks[REPLICA_HOSTS[-1]].offset_s)

    def assert_agreement(
        self, phase: str, duration_s: float, hosts: Iterable[int] = REPLICA_HOSTS
    ) -> None:
        clocks = [self.world.clocks[host] for host in hosts]
        followers = [self.world.clocks[host] for host in (GATEWAY_HOST, ROBOT)]
        stepped_s = [clock.stepped_s for clock in clocks]
        spread_s = follower_error_s = rate_ppm = 0.0
        for _ in range(int(duration_s / SAMPLE_INTERVAL_S)):
            previous_s = clocks[0].offset_s
            self.advance_time(SAMPLE_INTERVAL_S)
            offsets_s = [clock.offset_s for clock in clocks]
            spread_s = max(spread_s, max(offsets_s) - min(offsets_s))
            errors_s = [abs(clock.offset_s - offsets_s[0]) for clock in followers]
            follower_error_s = max(follower_error_s, *errors_s)
            rate_ppm = max(rate_ppm, abs(offsets_s[0] - previous_s) / SAMPLE_INTERVAL_S * 1e6)
        print(f"{phase}: ends {self.get_offset_s():.3f} s from true time")
        assert_figure(f"{phase}: replicas' spread, ms", spread_s * 1e3, maximum=50)
        assert_figure(f"{phase}: followers' error, ms", follower_error_s * 1e3, maximum=100)
        assert_figure(f"{phase}: rate error, ppm", rate_ppm, maximum=500)
        assert [clock.stepped_s for clock in clocks] == stepped_s


@pytest.fixture
def clocks(sandbox: Sandbox) -> CellClocks:
    return CellClocks(sandbox)


@pytest.mark.parametrize("drift_sign", [1, -1])
def test_week_without_outside_time_and_its_return(clocks: CellClocks, drift_sign: int) -> None:
    clocks.assert_agreement("before", HOUR_S)
    clocks.cut_wan(drift_sign)
    clocks.assert_agreement("cut", 7 * DAY_S)
    assert clocks.get_offset_s() * drift_sign > 4
    clocks.world.is_cut = False
    clocks.assert_agreement("return", 3 * HOUR_S)
    for host in 1, 3, GATEWAY_HOST, ROBOT:
        assert clocks.get_offset_s() * drift_sign > 1
        clocks.reboot_host(host)
        clocks.advance_time(60)
        clocks.assert_agreement(f"after the reboot of host {host}", HOUR_S)
    clocks.assert_agreement("correction", DAY_S)
    assert abs(clocks.get_offset_s()) < 0.02


def test_leader_is_lost_and_returns_without_outside_time(clocks: CellClocks) -> None:
    clocks.cut_wan()
    clocks.assert_agreement("cut", 6 * HOUR_S)
    clocks.shut_down_host(1)
    clocks.assert_agreement("without the leader", DAY_S, REPLICA_HOSTS[1:])
    clocks.reboot_host(1)
    clocks.advance_time(60)
    clocks.assert_agreement("with the leader", 6 * HOUR_S)


@pytest.mark.parametrize("interval_s", [0, 20, 45])
@pytest.mark.parametrize("hosts", [REPLICA_HOSTS, REPLICA_HOSTS[::-1]])
def test_whole_cell_boots_without_outside_time(
    clocks: CellClocks, hosts: tuple[int, ...], interval_s: int
) -> None:
    clocks.cut_wan()
    for host in hosts:
        clocks.shut_down_host(host)
    for host in hosts:
        clocks.reboot_host(host)
        clocks.advance_time(interval_s)
    clocks.advance_time(120)
    assert not any(map(clocks.is_booting, hosts))
    offsets_s = [clocks.world.clocks[host].offset_s for host in hosts]
    assert_figure("spread after the boot, ms", (max(offsets_s) - min(offsets_s)) * 1e3, maximum=50)
    clocks.reboot_host(GATEWAY_HOST)
    clocks.reboot_host(ROBOT)
    clocks.advance_time(60)
    clocks.assert_agreement("cut", 3 * HOUR_S)
    clocks.world.is_cut = False
    clocks.assert_agreement("return", 3 * HOUR_S)
