# Deploying cells

## Problem

The deployment file and the playbooks described one cluster with one replica on each host. A warehouse may have only four hosts, one
unreachable cell must stop no other, and a lost building takes all of a cell's disks.

## One run for each cell

| Option | Result |
|---|---|
| One Ansible run with a group for each cell | Rejected by reading. The guards use `run_once`, `any_errors_fatal` and `serial: 1`, which act on a whole play. Each would have to be rewritten, and a play whose hosts all fail ends the run. |
| A playbook that starts `ansible-playbook` for each cell | Cannot pass on the user's options and inventories, and shows no output until a cell ends. |
| **`run-cells`, a script with one process for each cell** | Chosen. The playbooks keep their meaning, and a cell can also be run directly. Ansible cannot prompt. |

Each cell's inventory makes `robots_CELL` a child of `robots`, so one file lists all robots. A guard refuses robots that are directly in `robots`,
because every cell would give them its time.

## Two replicas on a host

A loop over a host's replicas would have changed every task. Instead the second replica is an inventory host of its own. The replica with the lowest
port keeps the old unit and paths, so adding one to a host moves nothing. Both can install the package at once, so that step takes a lock.

`config generate` prints how many hosts may fail, whichever they are, and refuses a host with more than f replicas. A `failure_domain` with too many stays
a warning: existing files have them, and a cell's building is one.

## Backups

Acknowledging only after an off-site copy would forbid revocation during a cut. So `backup_host` pulls, with a `viewer` key.

- A part has about 30 kB of overhead, and one every 10 s would be 3 million files a year. Parts without a decision replace each other, and each day
  is fetched again as one file. A day's increments are in a directory that is named after the preceding file, so an interruption leaves a valid series.
- The first script wrote over the last empty part, and failed from its second run on: an incremental backup replaces no file. The second
  run of the playbook found that.
- Recovery verifies the fetched parts with the control machine's trust bundle, not with the one beside them.

## Splitting

`split.yml` runs on the new cell's inventory alone. The gateways keep their hosts, addresses and keys, so the robots need no new address. While half
of them serve each cell, every robot has a gateway before and after its move. Restarting all at once would have added the restart and the playbook's
latency to the slowdown.

## Alerts

Prometheus does not scrape `backup_host`, and an exporter there would be another service. Counting a replica's exports would count a backup that a full
disk then refuses. So the job's last step reports to the replicas, and three must see the count increase.


The replica alerts summed over all targets, so two cells with four replicas each looked healthy. They now group by `cell`.
