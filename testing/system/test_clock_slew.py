"""Leases on a robot whose clocks lose 10%.

The wall clock is also 1 s behind, so that the drift allowance does not shorten the lease.
"""

import os
import signal
import subprocess
import sys
import time

import pytest

from .harness import Agent, Cluster, OffsetClock, drop_packets, remove_packet_filters, wait_until

LEASE_DURATION_S = 3.0
APPLICATION_SOURCE = """
import sys, qlease
client = qlease.Client(sys.argv[1])
for _ in sys.stdin:
    print(client.get_motion().valid_until, flush=True)
"""


@pytest.fixture
def agent(site: Cluster) -> Agent:
    (agent,) = site.enrol_agents("amr-1")
    agent.environment |= OffsetClock(site.sandbox, -1, loss_percent=10).environment
    agent.start_process()
    agent.wait_for_lease()
    return agent


def read_deadline_s(agent: Agent) -> float:
    return float(agent.send_request("get_motion").get("valid_until_us", 0)) / 1e6


def wait_for_renewal(agent: Agent) -> None:
    previous_s = wait_until(lambda: read_deadline_s(agent), "a lease")
    wait_until(lambda: read_deadline_s(agent) > previous_s + 0.5, "a renewal", interval_s=0.002)


def test_slew_extends_no_lease(site: Cluster, agent: Agent) -> None:
    # An agent changes its own port after a silence, so the filter names those of the gateways.
    ports = ", ".join(str(gateway.port) for gateway in site.gateways)
    for _ in range(5):
        wait_for_renewal(agent)
        drop_packets(f"udp sport {{ {ports} }}")
        # A request that follows the cut-off leaves no earlier datagram unhandled.
        read_deadline_s(agent)
        cut_off_time = time.monotonic()
        while (request_time := time.monotonic()) and read_deadline_s(agent):
            assert request_time - cut_off_time <= LEASE_DURATION_S
            time.sleep(0.005)
        remove_packet_filters()


def test_library_corrects_update_that_it_reads_late(site: Cluster, agent: Agent) -> None:
    """The agent is paused after a renewal that its paused application has not read."""
    application = subprocess.Popen(
        [sys.executable, "-c", APPLICATION_SOURCE, agent.socket_path],
        env=os.environ | agent.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    site.sandbox.enter_context(application)
    site.sandbox.callback(application.kill)

    def read_library_deadline_s() -> float:
        assert application.stdout is not None and application.poll() is None
        print(file=application.stdin, flush=True)
        return float(application.stdout.readline())

    sample_count = 0
    for _ in range(40):
        wait_until(read_library_deadline_s, "the application's lease")
        application.send_signal(signal.SIGSTOP)
        wait_for_renewal(agent)
        deadline_s = read_deadline_s(agent)
        agent.pause_process()
        # The clocks lose 80 ms in this time.
        time.sleep(0.8)
        application.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        correction_s = deadline_s - read_library_deadline_s()
        agent.resume_process()
        assert abs(correction_s) >= 0.07
        # After a stall, the application can have another lease or none.
        sample_count += 0 < correction_s < 0.4
        if sample_count == 10:
            return
    pytest.fail(f"only {sample_count} of 40 rounds compared the same lease, expected 10")
