# Fuzzing transfers between replicas

## Problem

The `transfer` target ran 287 inputs in 5 minutes. Each started seven replicas, imported 2,000 robots and emptied a disk, all to
replace one message.

## Options

The rates are for one niced core of a busy machine.

| Design | Inputs a second | Altered messages in an input |
|---|--:|--:|
| One replaced message | About 1 | 1 |
| Edits of live messages, with 700 robots | 0.5 | Up to 8 |
| The same, comparing tables every 100 ms instead of every millisecond (kept as `transfer`) | 2.2 | Up to 8 |
| Flow control alone, without replicas (kept as `flow-control`) | 3,650 | Up to 128 steps |

I expected the smaller import to help, but a profile showed the test's own table comparisons. What remains is spread over the replicas'
real work, so a whole cluster cannot get much faster. A cluster that outlives an input would be faster, but its failures would not replay.

`flow-control` compiles the replica's private modules through `#[path]`, so the replica exports nothing for it. The cost is that moving
those files breaks the fuzz crate's build.

## Can it fail?

It found each of three seeded faults within 20 s: a credit below the bytes already sent, an off-by-one in the credit check, and a probe
timer that never advances. Its first assertion was too strict, because one grant can make another due at once.

## Final runs

All 15 targets shared eight busy cores, for 15 minutes at fcb21d0 and for 5 at 566c93d, without a finding. `flow-control` ran 927,901 inputs in all, and
`transfer` 1,111. The targets for log segments, backup archives and the console's HTTP API ran 213,382, 237,449 and 395,585.
