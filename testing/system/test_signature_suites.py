"""The signature suites of attestation keys, and changes between them."""

import tomllib
from pathlib import Path

from .harness import Cluster, Sandbox, wait_until

DELEGATED = "ml-dsa-44+fn-dsa-512"
# Five ML-DSA-44 signatures alone are larger.
FN_DSA_LEASE_SIZE_MAX = 5000


def fetch_verified_lease(cluster: Cluster, expected_suite: str) -> bytes:
    cluster.run_qlease("cluster export-bundle --out", cluster.trust_bundle_file)
    bundle = tomllib.loads(cluster.trust_bundle_file.read_text())["bundle"]
    assert bundle["suite"] == expected_suite

    def fetch_and_verify() -> bool:
        commands = ["lease fetch amr-1 --out amr-1.lease", "lease verify amr-1.lease"]
        return not any(cluster.run_qlease(command, check=False).returncode for command in commands)

    wait_until(fetch_and_verify, f"a lease of suite {expected_suite} verifies")
    return Path("amr-1.lease").read_bytes()


def test_rotation_ends_and_starts_delegation(site: Cluster) -> None:
    (agent,) = site.start_agents("amr-1")
    assert len(fetch_verified_lease(site, DELEGATED)) < FN_DSA_LEASE_SIZE_MAX
    result = site.submit_change("cluster rotate-keys --suite ml-dsa-65", check=False)
    assert result.returncode and "cannot change to it" in result.stderr

    for epoch, suite in enumerate(["ml-dsa-44", DELEGATED], start=1):
        site.rotate_keys(1, f"--suite={suite}")
        lease_size = len(fetch_verified_lease(site, suite))
        assert (lease_size < FN_DSA_LEASE_SIZE_MAX) == (suite == DELEGATED)
        # Restarted processes have only what they stored.
        for process in (*site.replicas, agent):
            process.restart_process()
        agent.wait_for_lease()
        assert agent.get_status()["epoch"] == epoch


def test_cluster_with_direct_fn_dsa_keys_rotates_them(sandbox: Sandbox) -> None:
    cluster = Cluster(sandbox, suite="fn-dsa-512")
    cluster.start_cluster()
    cluster.start_gateways(1)
    (agent,) = cluster.start_agents("amr-1")
    cluster.rotate_keys(1)
    assert len(fetch_verified_lease(cluster, "fn-dsa-512")) < FN_DSA_LEASE_SIZE_MAX
    wait_until(lambda: agent.get_status()["epoch"] == 1 and agent.has_lease(), "a lease of epoch 1")
