#!/usr/bin/env python3
"""Usage: recover-checks-guards-on-each-run.py PATH_TO_QLEASE. Interrupts recover.yml at several points."""

from pathlib import Path

from recovery_harness import Fleet, kill_process, run_reproduction, wait_until

MOUNT_SCRIPT = """systemctl stop qlease-replica; cd /var/lib/qlease; mv data original; mkdir data
    mount -t tmpfs tmpfs data; cp -a original/. data; rm -r original; systemctl start qlease-replica"""


def reproduce_bug():
    fleet = Fleet(replica_count=4, gateway_hosts=(5,))
    fleet.run_on_host(1, MOUNT_SCRIPT)
    fleet.enrol_robot("amr-1")
    for host in (3, 4):
        fleet.run_on_host(host, "systemctl stop qlease-replica")
    fleet.interrupt_recovery()
    for host in fleet.replica_hosts:
        fleet.run_on_host(host, "systemctl start qlease-replica")
    fleet.wait_for_replicas(4)
    if fleet.run_playbook("recover.yml") == 0 or fleet.get_status().get("ready_count") != 4:
        return True, "after an abandoned run, recover.yml replaces a healthy cluster"

    fleet.delete_data_directories([3, 4])
    for host in (3, 4):
        fleet.run_on_host(host, "systemctl start qlease-replica")
    address_file = next(Path("pids").glob("*.4"))
    address_file.rename("hidden-pid")
    exit_code = fleet.run_playbook("recover.yml")
    states = [
        fleet.run_on_host(host, f"systemctl is-active qlease-{service}", check=False).stdout.strip()
        for host, service in [(1, "replica"), (5, "gateway")]
    ]
    if exit_code == 0 or states != ["active", "active"]:
        return True, f"with an unreachable replica, recover.yml leaves the services {states}"
    Path("hidden-pid").rename(address_file)

    process = fleet.start_playbook("recover.yml")
    bundle_file = Path("fleet/trust-bundle.toml")
    wait_until(lambda: not bundle_file.exists(), "the move of the trust bundle", 600, 0.01)
    kill_process(process)
    exit_code, statuses = fleet.run_playbook("recover.yml"), fleet.confirm_robots()
    if exit_code != 0 or statuses != {"amr-1": "active"}:
        return True, f"a run that resumes after the data was moved restores {statuses}"

    for host in (2, 5):
        fleet.run_on_host(host, "cp /var/lib/qlease/lost-*/trust-bundle.toml /etc/qlease")
    exit_code = fleet.run_playbook("recover.yml")
    return (
        exit_code == 0 or "has the old trust bundle" not in fleet.describe_first_failure(),
        f"with a replica that is back in the old cluster, recover.yml exits with {exit_code}",
    )


run_reproduction(reproduce_bug)
