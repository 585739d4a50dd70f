#!/usr/bin/env -S python3 -B
"""Repeats `join` after the robot got another cluster's trust bundle, as in a recovery. The control
omits the repetition. A new token must still change the cluster.
"""

import tomllib
from client_fixture import Agent, replace_file, run_reproduction, wait_until
from join_fixture import create_token, run_join


def reproduce_bug(cluster):
    agent, token_option = Agent(cluster, "amr-1"), create_token(cluster, "first")
    wait_until(lambda: run_join(agent, token_option)["state"] == "waiting", "the request")
    cluster.run_qlease("robot", "approve", token_option, "--yes")
    wait_until(lambda: run_join(agent, token_option)["state"] == "enrolled", "the enrolment")
    agent.start_process()
    wait_until(lambda: not (agent.directory / "state/join-request.toml").exists(), "the lease")
    agent.kill_process()

    bundle_file = agent.directory / "trust-bundle.toml"
    former_bundle = bundle_file.read_text()
    cluster_id = tomllib.loads(former_bundle)["bundle"]["cluster"]
    new_bundle = former_bundle.replace(cluster_id, cluster_id[::-1])
    replace_file(bundle_file, new_bundle)
    if not cluster.is_control:
        run_join(agent, token_option)
    if bundle_file.read_text() != new_bundle:
        return True, "`join` reinstalled the former cluster's trust bundle"
    run_join(agent, create_token(cluster, "second"))
    if bundle_file.read_text() != former_bundle:
        return True, "a new token does not install its trust bundle"
    return False, "only a new token replaces the trust bundle"


run_reproduction(reproduce_bug)
