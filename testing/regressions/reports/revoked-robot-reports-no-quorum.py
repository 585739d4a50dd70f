#!/usr/bin/env python3
"""Revokes four robots while one of two gateways has no uplink, and samples their reasons. --control
keeps the uplink.
"""

import time

from reports_harness import (
    IS_CONTROL,
    Gateway,
    count_reasons,
    publish_gateways,
    run_qlease,
    run_scenario,
    start_agents,
    wait_until,
)
from submission_harness import Proxy


def check_scenario(replicas):
    proxy = Proxy()
    gateways = [Gateway(0), Gateway(1, first_replica_port=7600)]
    publish_gateways(*[gateway.address for gateway in gateways])
    agents = start_agents(4)
    proxy.set_connected(IS_CONTROL)
    time.sleep(8)
    assert wait_until(lambda: all(agent.has_lease() for agent in agents)), "an agent has no lease"
    run_qlease(
        f"robot revoke {' '.join(agent.robot_id for agent in agents)} --reason incident --yes"
    )
    time.sleep(6)
    counts = count_reasons(agents, 25)
    assert gateways[0].open_endpoint("readyz"), "gateway 0 is not ready"
    return (
        counts["no_quorum"] > 0.1 * counts.total(),
        f"reasons of revoked robots while a gateway has a fresh certificate: {dict(counts)}",
    )


run_scenario(check_scenario)
