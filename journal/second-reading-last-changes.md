# Second reading of the changes after be7880b

A model that wrote no product code read the diffs of the product and its tests as they were committed: the block log, backpressure, the client's
transport, feed budgets, key exchanges, notices and the choice of gateway. It did not read the benchmarks, the playbook or the link checks.
This is not an outside audit. It found no way to break P1 to P4.

## Faults

| Fault | How it was found | Outcome |
|---|---|---|
| Two replicas confirmed a version before its predecessor, which was then never credited. Two correct feeds were suspended. | A test | Fixed |
| A suspension for volume needed five connected feeds instead of five fresh ones, and lasted 2 s without a quorum. Two silent replicas could then let leases expire. | Reading | Fixed for a feed's first three suspensions. The threat model states the rest. |
| A silent replica could save 16 MiB of credit, which fills 2 Mbit/s for a minute. | Reading | It saves 256 KiB from ticks, but still up to 16 MiB from versions. |
| A new site's version 0 counted as a repeated update, and suspended correct replicas for up to 30 s. | A run on separate hosts | Fixed |
| Chain values used up the credit for a large update, so the site's next change suspended a correct replica. | The same run | Fixed |
| After one failover, robots never left a gateway that withheld every item. False echoes could also make the correct gateway look too slow. | A test; reading | Fixed |
| The limit on repeated block requests stopped only the pattern of `flood_messages`. Ascending heights passed, and each read 2 MiB. | Reading | Overlapping ranges now count. A peer can still read the whole log again and again, within its time quota. |
| After a large block, faulty proposers could use longer timeouts in every step, past the deadline of R8. | Arithmetic | The extension ends at a fixed time. |

The two faults that a run found were in code that I had just read. The unit tests and the simulation had passed too.
I also missed four faults that others then found and fixed:

- A delayed true notice could confirm a false one, and end a reinstated robot's lease.
- A budget test had lost the part of its workload in which a needed replica keeps misbehaving.
- Allocating each contact history at once broke a fault test's memory bound.
- A new segment interval kept the `segment` fuzz target from reaching torn records.

## Changed tests

| Change | Judgement |
|---|---|
| A selection test ignored valid IDs without its prefix. | Looser. It was restored. |
| Suspensions end 2 s after the quorum, was 400 ms. | Looser by design, for a proven violation. A new test keeps 400 ms for volume. |
| A gateway offers a closed epoch's last certificate for up to 1.5 s, and waits 1 s for the first source of a change, was 300 ms. | Looser by design. The test asserts that the expiry does not advance, so R11 holds. |
| Three gateway tests reconnect or disconnect feeds to avoid a suspension. The test without chains now has chains of one step. | Their assertions are unchanged. |
| `roaming_gaps_end_no_lease` has 1,000 robots, was 300. | The limits are the same, and were set for 1,000. It detects a higher mean better, but the change of workload also removes chance failures. |
| The backlog test allows three blocks of 2,560 decisions, was 1,920. | It follows the block size, and keeps the deadline. |
| The power-loss test deletes no key of the digest index. | That operation was removed. It also checks staged writes and filters now. |
| Three unit tests of the choice of gateway went with their mechanism. | Their successors and a scenario with five gateway faults cover the new one. |
