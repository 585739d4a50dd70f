# Hints and early renewals

## Problem

Scheduled renewals end all trust in a revoked robot after about 2 s. The target is 500 ms from submission, and an incident
must not overload the radio. The figures are from the reference workload on `warehouse`. With at most 50 revocations in a
run, the p99 is the worst one.

## Steps

| Version | Submission to last trust, ms |
|---|---|
| No hints (one run, busy machine) | 2,144 |
| A robot renews when a hint names a current neighbour (one run) | 1,994 |
| It also defers a new contact's hinted proof until it has renewed (25 revocations each) | 279, 185, 223 |
| The same with 50 revocations each | 246, 2,093, 276 |

The first version gained almost nothing. A robot meets 2.5 new neighbours a second, and each of them had ignored the hint and
still accepted the old proof. Deferring that proof gives a lying gateway a small lever, so it is bounded: it never ends existing
trust, lasts at most 150 ms, and shares the rate limit of hinted renewals.

Reading the code after the 2,093 ms run showed a race. A renewal that was in flight when the hint arrived delivered the old
version and cleared the hint, and the robot ignored the second copy as a duplicate. The second copy now counts in that case.
That race may not be the cause: after the fix, on a machine so busy that the generator fell behind, the same seed (2) gave
2,047 ms and seed 1 gave 979 ms.

## The 2 s outliers

Seed 2 was a coincidence: the unchanged robot core later gave 239 ms with it, and 2,006 ms with seed 1 of another scenario. The
outliers were all one renewal interval plus the time to commit. That fits a robot whose scheduled renewal was served just before the
revocation, and finished after both copies of the hint or after the only copy that arrived. The renewal cleared the hint, and the robot
then met the revoked one. I never caught that sequence in a trace, but a unit test reproduces it.

A hint now outlasts a renewal that began before it, unless that renewal delivers the hint's version. Keeping every hint until its version
arrives would be simpler, but a false hint would then cause renewals for ever.

A trace of late trusting checks, at three times the revocation rate, showed a second cause. In three of four cases among 300
revocations, the observer had itself been revoked shortly before. It gets no certificate, so it cannot learn of a later removal until
its own lease ends. Seed 2 of the reference workload has no such pair. Ending that trust needs either a hint that changes a verdict,
which the design forbids, or certificates for revoked robots, which cost airtime in an incident. I built neither.

These are the worst times at each of five sites, with 125 revocations in 50 s. The plan depends on the seed, so outliers that both
versions share are probably revoked observers.

| Seed | Before, ms | After, ms |
|--:|---|---|
| 3 | 277, 2,788, 1,345, 242, 1,288 | 229, 2,888, 1,546, 231, 689 |
| 4 | 1,800, 240, 283, 241, 201 | 262, 241, 228, 222, 205 |
| 5 | 2,225, 217, 246, 266, 1,671 | 1,979, 288, 244, 193, 1,271 |

The reference workload then gave 235, 249 and 288 ms with seeds 1 to 3, and 301 and 249 ms in two more runs of seed 2. The race was
rare, so five runs do not prove that it was the only cause. I discarded a series with two fleets at once, whose generator was 120 to
160 ms late.

## Incidents

The first hints of a burst named more than 16 grants, so every robot renewed, up to twice. The incident's site used 13.0 kB/s in
one run on a busy machine. A hint without indexes now takes effect after 0.5 to 1 s, and further hints cancel it. The site then
used 10.2 to 10.4 kB/s on a quiet machine, so part of the difference may be the machine.

## Short leases

In a stall, every robot ends up with the same last lease. Renewing 300 ms before its deadline made the whole fleet renew within
400 ms, and four robots slowed down after a 1.5 s stall. A random time between arrival and that point gave none in three runs.

## Discarded runs

Five 60 s runs at once made the virtual machine wait 630 to 870 s for its host's CPUs in each of three rounds. The generator fell
behind, the steady p99 was 239 ms, 1.9 s and infinite, and degraded time was up to 17%. The published figures for those cases are
from three runs at once, with 2 to 32 s of waiting.
