# The promise check of 0.5.0

## Problem

The [black-box check](promise-check.md) has one cluster, and its agents read IDs. It sees nothing of what 0.5.0 adds: detections, proxied vehicles,
end times, limited keys and cells. Their tests have the same authors as their code, and each has one feature and one fault.

A model that wrote none of the product listed the promises of the brief, the README and the manual, and wrote `testing/audit/cells` from them.
It read the system tests for their harness and for the shapes of JSON output, but not the product's code of these features. It is not an outside audit.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| Where it runs | A test of `testing/system`, with that harness's cells, Mosquitto and vehicles | Adding cells to the first recorder, which has no network namespaces |
| What may be trusted | Four registers for each robot, written by commands with their start, end and exit code. An acknowledged write supersedes those that ended before it began. | A replay of both logs, which would take the order of a move's steps from the product |
| When trust must end | The earlier of 2.5 s after the command's exit and the time that it prints | Only the first, which is lenient by the client's delay |
| The truth for P6 | Oscillations at 95% of the acceleration bound, and errors of up to 1.77 sigma | Normal errors, with which a wrong match is no violation |
| Where impostors stand | Where a pose of up to 1.5 s ago puts their robot, but at least 0.71 m from it. That robot is then not detected. | Random positions, which no old pose predicts |
| Late poses | A rate limit on one direction of the radio, paused gateways, and delayed vehicles | `netem`, which the kernel lacked |
| That a check can fail | Each run puts 30 defects into its own history | A constructed history, which can drift from the real format |

Each cell has two Byzantine replicas with new behaviours for each fault. Its faults are: three replicas paused or killed, all servers killed, an emptied disk, blocked replica
ports, gateways paused or killed, the WAN, the uplink or one direction of the radio cut, 40% loss, and a congested radio. Long runs end with key rotations.
Independently, agents are paused, killed or lose all state but their key, and the two proxies and the broker are paused or killed. A move's client is killed, or races a revocation.

## The promises

[`testing/audit/README.md`](../testing/audit/README.md) names the check of each. "First" is the check with one cluster.

| Source | Promise | Checked by |
|---|---|---|
| Brief | P1: an acknowledged decision is durable, and no later lease contradicts it | Both |
| Brief | P2: only an unexpired lease with five signatures is accepted | First; expiry in both |
| Brief | P3: trust ends within 2.5 s of the acknowledgement | Both |
| Brief | P4: without a quorum robots slow down, never stop, and get no wrong lease | Both |
| Brief | P5: 99% of renewals take at most 300 ms | First, in its full size only |
| Brief | The fleet recovers unaided | Both, without a limit on the time |
| Requirements | P6: a trusted detection is within `separation_m` of an admitted robot, also of a proxied one | Cells |
| Robots | Full speed needs a lease, the zone, and a match for each robot within 5 m | Cells; by ID in both |
| Rules | R3, R5: exit codes, order and fresh reads | Both |
| Rules | R9, R11, R12: key proofs, epochs and notices | First |
| Rules | R7: a slow wall clock on a robot extends nothing | Cells |
| Cells | R14: one owner, no trust in two cells, and a move keeps revocations and the end | Cells |
| Cells | A revocation follows a moving robot; a saved one arrives by `decision resend`, which also finishes a move; the agent follows | Cells |
| Cells | A cell renews and decides without its WAN | Cells, without a limit on the time |
| Limits | R15: agents, the proxy and `lease verify` enforce the end of a grant or a zone | Cells |
| Limits | R16: a key's end and hourly limit | Cells |
| Integrations | Revoked and ended vehicles are paused, others are not, and none is resumed; advisory limits follow the grant and last 2 s | Cells |
| Command line | The audit stream outlasts outages, and omits and repeats nothing | Cells; the console's in the first |

**Not checked by either.** Only the authors' tests cover these:

- Every figure of speed, limited time and airtime except P5, including the tenth of the radio, the renewal storm and the verification load.
- Lying gateways, compromised robots, wrong or stepped replica clocks, a cell's own timescale, and the deadline of R8.
- Leases that no gateway served, power loss and full disks.
- Site moves and splits, the recovery of a cell, duplicates, backups, pruning, `robot list --at`, and the readable sites of a key.
- Maps, policies, observe-only mode, holder challenges, yaw errors, MassRobotics, ROS 2, and the C and Python libraries.
- Imports, the console across cells, deployment, upgrades, alerts and limits on input.

## Runs across cells

All ran on four cores of a shared machine. "Margin" is the least time between the last trust in a revoked robot and its bound.

| Seed | Commit | Faults; simulated robots | Changes | Trusting answers | Matches; impostors | Margin | Result |
|--:|---|---|--:|--:|---|--:|---|
| 1 | 92a432c3 | 20; 120 | 119 | 28,975 | 14,862; 15,455 | 630 ms | The recorder failed for lack of `netem`. No violation until then. |
| 1 | 92a432c3 | 21; 120 | 125 | 23,889 | 12,039; 14,029 | 407 ms | Passed |
| 11 | 92a432c3 | 129; 800 | 686 | 78,989 | 35,788; 57,712 | 544 ms | Passed |
| 2 | b5f10d96 | 20; 120 | 127 | 20,396 | 9,632; 12,593 | 650 ms | Passed |
| 3 | 7ffeb665 | 20; 120 | 129 | 23,392 | 11,433; 13,051 | 487 ms | Passed, from here on with limited keys, the stream and a standby proxy |
| 4 | 7ffeb665 | 20; 60 | | 21,053 | 10,221; 12,184 | 523 ms | **Control:** a policy of 1 m in one site, where the true separation is 0.7 m. `match_is_correct` failed 268 times, as intended. |
| 12 | 7ffeb665 | 121; 800 | 632 | 77,376 | 35,960; 55,290 | 503 ms | Passed |
| 5 | 9b73eea7 | 20; 120 | 365 | 119,952 | 67,644; 40,703 | 504 ms | **Failed:** [a resend forgot a move](bugs/resend-forgets-uncommitted-move.md), so the run did not end. From here on, ended vehicles must be paused. |
| 6 | 3dce802c | 20; 120 | 131 | 27,287 | 13,241; 15,087 | 568 ms | Passed |
| 5 | With the fix | 20; 120 | 133 | 17,536 | 8,174; 11,665 | 621 ms | Passed. A seed does not fix the timing, so the fix has its own test. |
| 13 | The same | 125; 800 | 664 | 74,167 | 34,096; 55,386 | 400 ms | Passed |
| 21 | 51a3a68e | 51; 400 | 270 | 35,917 | 17,339; 25,215 | 479 ms | Passed. The product changed afterwards, first in 726ee916. |

A moved robot's agent took up to 65 s to follow (seed 12). It looks for its new cell as rarely as every 16 s, and the faults cut a WAN link for a third of that time.
No document bounds this, and the robot was slow meanwhile.

## Runs of the first check

| Seed | Commit | Size | Longest trust after an acknowledgement | Result |
|--:|---|---|--:|---|
| 9501 | 9b73eea7 | Small | 1,902 ms | Passed |
| 9502 | 2428dcd8 | Full: 4,000 robots, 48 faults | 1,940 ms | **Failed** `renewal_latency` with a p99 of 1.5 s, and passed every other check. It had four busy cores instead of seven, and the generator was late for 69 to 87% of the time. So it says nothing about P5. |
| 9503 | 51a3a68e | Small | 1,784 ms | Passed |
