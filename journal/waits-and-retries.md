# Tasks, waits and retries

Every spawned task and thread, and the blocking calls and retry loops around them, were checked for five faults: a task that dies unnoticed,
a wait without an end, a failure that is never retried, a retry that multiplies a transfer, and work for one peer that starves another's.
The check was by reading, unless a bug is linked. It left out the timers of the cores without I/O, which the simulations cover.

| Process | Part | Finding |
|---|---|---|
| All | Connecting, handshakes, reconnection | Sound: each step has a timeout, and the backoff ends at 150 ms. |
| All | Accept loops, HTTP servers | Sound: the host with the most connections loses its oldest. |
| All | Name lookups | Sound: they run in their own threads, at most four for each name, and the last result stays. |
| All | Send queues, log, exit | Sound: a full queue closes its connection, log lines are dropped, and an exit waits for at most 5 s. |
| Replica | Ledger, attester, checkpoint and disk-usage threads | Sound: a failure of any ends the process. |
| Replica | Readers of connections | Sound: each sender has a quota, and peers, clients and gateways have a queue each. |
| Replica | UDP socket | [Bound only once](bugs/replica-never-retries-udp-port.md) |
| Replica | Fetch of missed epochs | One copy at a time with a fixed 5 s, which is ample at the required 5 Mbit/s. |
| Gateway | UDP threads and the main tasks | Sound: the end of any ends the process. The status server's two background tasks now do so too. |
| Gateway | Earlier epochs, directory, zone names | [Multiplied and never finished on a thin uplink](bugs/epoch-history-fills-thin-uplink.md) |
| Gateway | Status server | [Starved by idle connections](bugs/idle-connections-starve-gateway-status.md) |
| Gateway | A feed's UDP socket | If it cannot be opened, the feed uses TCP until its next connection. That needs exhausted descriptors or ports. |
| Gateway | Operators' keys, stored bundle | Sound: both are retried, and neither delays a lease. |
| Agent | Renewals, setup, socket server, storage | Sound: they are branches of one task, files are accessed in other threads, and failed writes are retried. |
| Agent | Directory download | [Never resumed](bugs/directory-download-never-resumes.md) |
| Agent | Exit | It waits for its last write without a limit, so a hung disk needs the supervisor's SIGKILL. |
| Libraries | Calls and the subscription thread | Sound: a request has one deadline, Python releases its lock for it, and the thread reconnects for ever. |
| Operator's client | Epoch changes | [Multiplied and never finished on a slow link](bugs/client-never-learns-epochs-on-slow-link.md) |
| Operator's client | Reads, audit log, submissions | Sound since [the fix of backups](bugs/backup-fails-on-slow-link.md). |
| Console | Registry copy, saved changes, event streams | Sound: each is retried for ever, in a task of its own. |
| Console | Robots' reports | Every 2 s it fetches all of them, about 45 bytes each, from each gateway, and discards an answer that takes longer. By calculation, an uplink that sends 0.5 Mbit/s carries about 1,000 robots. Beyond that their modes show as unknown. Not reproduced, and not changed. |
| ROS 2 adapter | Control loop, connector, writer | Sound: the loop does no disk I/O, and both threads retry. |
| VDA 5050 bridge | Network thread | [Died unnoticed](bugs/vda5050-network-thread-dies-unnoticed.md) |
| VDA 5050 bridge | Pollers and their commands | Sound: a command ends after 60 s, and is repeated. |

## Tasks that nothing watches

A panic in a link, a listener, a feed's forwarder, the monitoring server, the client's connection tasks or the console's background tasks would not end
the process. No input was found that causes one. A panic hook that ends the process was rejected: it would also turn a panic in one request's handler,
which now closes one connection, into an outage that any client could repeat.

## The chain of procedures

`.ci/check-playbook` ends with one deployment and six agents going through a replica's replacement, both ways of replacing a gateway key, a continued backup,
a key rotation, the loss of four disks, a recovery and a resend. It found no bug. The new stages take about 85 s on three cores.
