# Deterministic simulation, model and mutants

## Problem

A fault scenario with real processes takes tens of seconds and cannot be repeated exactly. Bugs that
need three faults in a particular order would stay hidden.

## Signatures in the simulation

Twelve seeds take 6.2, 6.0 and 5.6 s of CPU with ML-DSA-44, and 1.5, 1.4 and 1.3 s with a hash in its
place (alternating runs on a busy AMD EPYC). That turns 14 core-hours for 100,000 seeds into 3.2.

| Way to substitute signatures | Verdict |
|---|---|
| A generic signature parameter | Touches nearly every type in five crates for the sake of a test. |
| A Cargo feature | `cargo build --workspace` unifies features, so the product could get forgeable signatures. |
| A third signature suite | A trust bundle could select it at run time. |
| `--cfg qlease_insecure_signatures` | Chosen. No manifest enables it, and `qlease` refuses to compile with it. It costs a second target directory. |

Simulated signatures keep the real size, so fragmentation is unchanged. `cargo test` uses real ones.

## What the seeds found

The first 100 seeds all passed, which proved little. The first 12,000 found these:

| Rate | Finding | Fix |
|---|---|---|
| 1 in 12,000 | **Permanent outage.** A replica that crossed a change of epoch by snapshot erased its old key without signing the closing. Too few closings remained, and no restart could help. | The closing is signed on every path into an epoch, and the key is erased once the change is certified. |
| At least 2 in 4,000 | **Stall.** A recovering replica kept each peer's first status reply. With two peers rejoining and one false height, it never reached four replies. | It keeps the lowest reply. |
| Over 1% | The checker joined a lease from before a revocation with one from after the reinstatement, and reported the gap. | Spans split at each grant version. |
| Under 1% | The checker applied a zone removal to the site that the robot had since moved to. | Zones are compared per site. |
| 7 in 12,000 | The checker refused an admission after a robot had moved away and back. | It allows one after a move back. |

The checker's author made the three checker corrections; the simulation's seeds and limits stayed.
After these fixes, 100,000 seeds passed at the first attempt.

## Design choices

- **An eavesdropper on every feed.** A replica attests only for subscribers. Without one that no
  partition cuts off, an isolated replica would sign nothing, and P4 would hold for the wrong reason.
- **Hidden commits as a fault.** The dangerous state has three correct replicas that voted for a
  revocation and never learned of its commit. A partition rarely falls into that window.
- **A random subset of fault kinds per seed**, so that most runs keep a quorum and commit under faults.

## The formal model

With 50 ms ticks and a timer per replica, I estimated over a billion states. Fixing the
acknowledgement at time 0 reduces each attestation and each receipt delay to one bit, and time to the
few instants at which a guard changes. The three replica models have 6,412, 136,218 and 69,606 states.

## Mutants of the real code

- **Four closings survived the first test.** I expected the model's counterexample: the new replica
  completes a quorum and the revocation is acknowledged. A real replacement cannot vote before its
  nonce commits, so nothing was acknowledged even with the mutant. The test now also checks that the
  next epoch does not start.
- **The robot's read order had no test.** It lives in `qlease-clock`, outside every simulated core.
- **The drift allowance mutants** were caught only by a test that counts requests, because quorum time
  (R7) keeps the deadline safe without the allowance. A directed test now uses a clock 2.8 s fast.
- **The replica's read order cannot be reversed literally.** One thread owns the clock reading, the
  header and the receipt delay. The mutant reproduces the effect instead.

## Fuzzing again after the review's fixes

We repeated the ten-minute runs because decoders had changed. Seven targets passed, and `frames` failed within two
minutes: a client response with a repeated entry in the new set of removed operator keys decoded, and encoded to other
bytes. We had assumed that Borsh is always canonical. It accepts unsorted and repeated entries of maps and sets unless
its `de_strict_order` feature is on. Digests and signatures are computed from decoded values, so we know of no wrong
answer that followed. The feature is now on for the whole workspace.

`frames` then ran 8.6 million inputs in ten minutes, the failing one included, without a finding. A second sweep of
100,000 new simulation seeds (200,000 to 299,999) passed at commit `48e618d`, with trust ending at most 2,318 ms after
an acknowledgement.

## Three liveness failures that were the simulation's own

Seeds 500,000 to 502,499 at commit 0f9ce18 had no safety violation, but three did not recover within 20 s.

| Seeds | Cause | Correction |
|---|---|---|
| 500,522 and 502,288 | While two emptied replicas rejoined, the Byzantine ones were meant to cooperate, but kept voting for a block that they had altered earlier. | They forget altered blocks when cooperation begins. |
| 501,636 | A gateway ended two suspensions in time. Their simulated connections had stayed open, so the replicas kept sending datagrams with the old token. The real gateway opens new connections. | The simulated reconnection clears the route. |

No limit or random draw changed. In the last seed both suspended feeds were correct ones, after a period in which the
network altered a fifth of all datagrams. That is the on-path limit in the threat model.

A second reading (a model's) accepted both corrections, but showed that the real gateway did not always open a new
connection. A suspension could end before the runtime had seen it, and a closed link's queued events could count for its
replacement. The runtime now updates its links after each event and numbers them. Both races were found by reading; neither
was reproduced, and neither has a test.
