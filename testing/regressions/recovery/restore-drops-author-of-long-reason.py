#!/usr/bin/env python3
"""Restores a revocation whose reason has 1,020 bytes. --control has a reason of 100 bytes."""

import json

from recovery_harness import IS_CONTROL, Cluster, create_operator_key, run_qlease, run_reproduction


def reproduce_bug():
    old_cluster = Cluster("old")
    old_cluster.create_site()
    old_cluster.enrol_robot("amr-1")
    public_file = create_operator_key("night-lead")
    options = ("--role=responder", "--site=north", "--yes")
    old_cluster.run_client("operator", "add", "night-lead", "--public-key", public_file, *options)
    config_file = old_cluster.directory / "night-lead.toml"
    config_file.write_text(old_cluster.config_file.read_text().replace("/admin/", "/night-lead/"))
    reason = "x" * (100 if IS_CONTROL else 1020)
    run_qlease("robot", "revoke", "amr-1", "--reason", reason, "--yes", "--config", config_file)
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    assert result.returncode == 0, result.stderr
    has_author = "night-lead" in json.dumps(cluster.read_json("robot", "explain", "amr-1"))
    return not has_author, f"night-lead revoked amr-1; after the restore has_author is {has_author}"


run_reproduction(reproduce_bug)
