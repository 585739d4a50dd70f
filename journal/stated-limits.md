# What became of the limits that 0.3.0 stated

A model that wrote none of the code listed where the manual of 0.3.0 promised less than the requirements, or stated a limit in place of a fix.

## Removed by a fix

- A [slewed clock](bugs/slewed-clock-extends-lease.md) extended leases.
- A [rollback](bugs/rollback-unseen-after-peers-restart.md) went undetected after all peers had restarted.
- [Forged datagrams](bugs/forged-datagrams-suspend-feeds.md) and [a backlog](bugs/resumed-replica-suspended-after-gateway-restart.md) got correct feeds suspended.
- The [disk forecast](bugs/disk-forecast-lost-at-restart.md) started again at each restart.

## Known issues

The README lists what remains of these.

| State | Limits |
|---|---|
| Narrowed by a fix | A copied ID, R8 behind a backlog, the alert for silent robots, a removed operator's reads, replaced keys after a restart, short router queues, a withholding gateway, a session's takeover behind NAT |
| Unchanged | Slow, jittery, crowded or overloaded radios, a failover among 250 robots, a first boot, key rotations on thin uplinks, saved feed credit, late recovery at 2,000 gateways |
| Shown to be unavoidable | [An empty replica beside two faulty ones](bugs/empty-replica-cannot-rejoin-beside-two-faulty.md) |

## Assumptions and design

| Limit | Why it stays |
|---|---|
| A revocation that timed out has no bound. | It may have reached no replica. |
| The acknowledgement waits 700 ms. | Robots that are cut off keep a 3 s lease, which is longer than 2.5 s. |
| Replica clocks are within 50 ms, and a robot's rate within 1,000 ppm. | A lease ends without a message only by a clock, and an error that all clocks share has no reference. |
| P5 needs a gateway and an unsaturated radio. | No protocol delivers without them. |
| Three lost data directories need a recovery. | Of five receipts, two can be false and three lost, so the survivors cannot prove that they have every revocation. |
| Faulty replicas can delay receipts by 1.1 s. | They cannot be told from slow ones. The acknowledgement still meets 3 s. |
| The VDA 5050 bridge has no 2.5 s bound. | A vehicle can ignore it. Neither connector has run with real vehicles. |
| `reinstate --revoked-by` exits with 0 while another revocation holds. | The named revocation is lifted, and the result lists the robots. |
| An upgrade cannot be undone after the activation. | An old replica cannot execute the new rules. Only the upgrade from 0.2 slows robots. |
| A robot is slow while it waits for a new neighbour's key proof. | Trust without that proof would break R9. |
| No signature covers a change of epoch in an archive's last block. | It affects no robot. |
| The black-box check injects no clock faults. | The deterministic simulation does. |

## Promises that were narrowed and restored

Fixes and corrections had narrowed these sentences of 0.3.0. A comparison of both manuals found them.

| Promise | State |
|---|---|
| A stalled window opens after 1 s, by 1,500 revocations a second. | It always held, and now has a unit test. |
| The console dims data within 5 s. | [Fixed](bugs/console-pages-jump-and-contradict.md) on a token's page. |
| Clocks are within 50 ms of true time. | It holds. Shared smeared time is a further case, which no process can tell from true time. |
| A removal applies except in a bulk retirement. | It holds, and that term is now defined. |
| A lease is useless without its key. | Known issues: [a copied ID](bugs/lone-impostor-is-trusted.md), [offline verification](bugs/copied-lease-passes-offline-verification.md) |
| A rejected entry affects no other. | [Known issue](bugs/rejected-entry-rejects-later-entries.md) |
| A slow disk does not delay leases. | [Known issue](bugs/blocked-disk-stops-attestations.md) |
| All TCP connections use TLS. | [Known issue](bugs/http-ports-lack-tls.md) |
| Restarting a gateway is safe. | [Known issue](bugs/gateway-loses-unwritten-contacts.md) |
| A removed operator's key stops working at once. | [Known issue](bugs/isolated-gateway-keeps-removed-operator.md) |
| The ROS 2 adapter keeps limits across a restart. | [Partly fixed](bugs/ros2-kill-forgets-limit.md) |

Other sentences now name an exception that 0.3.0 stated elsewhere, with unchanged behaviour: a decision's size, 3 s for a challenge, a key with
mode 640, `gateway-key require --force`, backups without signatures, lifting one revocation, and the sync of a large block.

## Test limits that 0.3.0 had raised

| Test | From, to | Verdict |
|---|---|---|
| A first contact with two lost items | 200, 500 ms | A robot counts as degraded only after 500 ms of contact. |
| Recovery after a stall that outlasts the chains | 350, 1,000 ms | The target is 1.5 s. The case within the chains keeps 350 ms. |
| Suspensions without a fresh quorum | 400 ms, 2 s | This applies only to feeds with a proven fault, so a further failure is a third. [One path](bugs/fourth-volume-suspension-counts-as-proof.md) that applied it to correct feeds is fixed. |
| A withheld epoch change | 300 ms, 1 s | It misses P5, and is [a known issue](bugs/withheld-epoch-change-delays-leases.md). |
