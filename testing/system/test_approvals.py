"""Proposals under an approval threshold of 2."""

from .harness import Cluster, Operator


def is_falsely_ready(cluster: Cluster, proposal_file: str, approver: Operator) -> bool:
    """Returns whether `decision approve` asks for a submission that the cluster refuses."""
    approval = approver.run_qlease("decision approve --yes", proposal_file, check=False)
    if approval.returncode != 0 or "decision submit" not in approval.stdout:
        return False
    return cluster.run_qlease("decision submit", proposal_file, check=False).returncode != 0


def test_unusable_approval_does_not_complete_a_proposal(cluster: Cluster) -> None:
    second = cluster.add_operator("second")
    lead = cluster.add_operator("lead", "--site=north", role="site-operator")
    for name in "first-leaver", "second-leaver":
        cluster.add_operator(name, role="viewer")
    cluster.submit_change("operator set-threshold 2")
    for name in "first", "second":
        cluster.run_qlease(f"operator remove {name}-leaver --propose {name}.proposal")
    assert not is_falsely_ready(cluster, "first.proposal", lead)
    second.run_qlease("decision approve first.proposal --yes")
    cluster.run_qlease("decision submit first.proposal")
    assert not is_falsely_ready(cluster, "second.proposal", second)


def test_addition_is_approved_after_another_has_applied(cluster: Cluster) -> None:
    second = cluster.add_operator("second")
    cluster.submit_change("operator set-threshold 2")
    for name in "eva", "ben":
        key_file = cluster.create_operator(name).config_file.with_name("operator.pub")
        cluster.run_qlease(
            f"operator add {name} --role viewer --propose {name}.proposal --public-key", key_file
        )
    for name in "eva", "ben":
        second.run_qlease(f"decision approve {name}.proposal --yes")
        cluster.run_qlease(f"decision submit {name}.proposal")
    operators = cluster.read_json("operator list")["operators"]
    assert {"eva", "ben"} <= {operator["name"] for operator in operators}
