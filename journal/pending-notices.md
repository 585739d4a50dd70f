# Notices for revocations that wait for their block

## Problem

In an incident, distrust followed a submission after about 380 ms at p99, against a target of 250. [Shorter intervals between blocks](feed-scale.md#distrust-in-an-incident) met
it, but each further site version costs every robot airtime.

These are the phases in `field/incident` in virtual time, from temporary log lines, for 505 revocations before and 1,514 after. The limit is the paths' delay.

| Phase: median and p99, ms | Before | After | Limit |
|---|--:|--:|--:|
| Submission to the third replica | 15, 15 | 15, 15 | 15 |
| Wait for the next proposal | 120, 240 | Not awaited | 0 |
| Consensus | 60, 65 | Not awaited | 0 |
| To the gateway | 15, 30 | 75, 125 | 25 |
| To the last trusting check | 12, 100 | 10, 100 | 3, 18 |
| All | 232, 368 | 108, 204 | 43, 58 |

The wait for a block was two thirds of the p99. The last phase's tail is a lost notice, whose repetition follows after 60 ms.

## Design

Distrust needs no quorum. So each replica announces the revocations in its mempool on the feeds, and a gateway treats three announcements like three equal updates.

| Who could abuse it | Why not |
|---|---|
| Two faulty replicas | They need a correct third, which announces only a verified revocation that the present state permits. |
| The same, with a correct replica that lags | An announcement names a site version. The gateway takes the third highest, and ignores a grant that has changed since. |
| An operator, with a revocation that the block rejects | Guarded revocations and authors with an hourly limit are not announced. Any other author could revoke the robot anyway. A race with the author's removal remains, and lasts one block. |
| A gateway | A header cannot refute a pending notice, only a certificate that is issued 3 s later. It could already get that by naming a distant version. |
| Anybody, to fill a thin uplink | A site has ten messages a second at most. Feeds get credit only for what three announce. |

**If the revocation is rejected**, or a restart of the replicas loses it, the gateway resumes the robot's proofs after 3 s. The robot and its neighbours then take the notice as false. At first
that suspended both correct gateways' notices for 10 minutes, which a restart during an incident would have done to most of a site. Now only a second such case within 10 minutes does, which
doubles what a lying gateway can cause. **If consensus stalls**, R8 stops the site before such a certificate exists, and the robot stays distrusted.

The notice needs its flag because nobody knows its version: a block may be in progress without the revocation. With the next version and no flag, a robot that renews between the
two blocks suspends both correct gateways. The formal model has that as a mutant. A far version instead would cancel a quick reinstatement, and acknowledge later notices.

**A dispute** must wait for the block. At first it renewed at once, so a revoked observer got an old header, took that for an answer, and kept the proofs of a gateway that withheld
notices: 1,868 ms at p99 in that test, against a limit of 800. It now starts 280 ms after a pending notice.

## The period

Announcements share a period of the wall clock, so that one frame still carries several notices. These are the burst's figures on seeds 1 and 2.

| Period | `incident`: distrust p99, ms | `thin-uplink`: distrust; renewal p99, ms | `tenth-of-radio`: distrust, ms; airtime, µs |
|---|--:|--:|--:|
| No announcements | 369, 387 | 371, 360; 101, 101 | 404, 442; 882, 900 |
| 100 ms (chosen) | 205, 218 | 176, 184; 97, 99 | 230, 224; 887, 909 |
| 50 ms | 180, 130 | 140, 169; 107, 125 | 342, 287; 894, 906 |

50 ms is faster where nothing is scarce, but it lengthened the thin uplink's renewals and the tenth's distrust.

75 ms, on the tenth's ten seeds below, was about 30 ms faster on eight and gave 461 and 479 ms on the other two. I blamed the dispute's wait for those, and added one early renewal, whose
reply repeats a lost notice. That was wrong: five seeds then exceeded 250 ms, and a robot lost its lease in the test of a failing gateway. Neither was kept.

## Results

The burst's figures on ten further seeds, in virtual time, with two Byzantine replicas. No robot lost its lease.

| Scenario | Distrust p99, ms | Longest, ms | Renewal p99, ms | Limited, % |
|---|--:|--:|--:|--:|
| `incident` | 184 to 220 | 386 to 506 | 89 to 111 | 2.7 to 2.8, as before |
| `thin-uplink` | 195 to 205 | 208 to 426 | 94 to 129 | 2.6 to 2.8, as before |
| `tenth-of-radio` | 214 to 249 on eight, **270 and 285** | 230 to 878 | 121 to 185 | At most 0.005 |

The tenth's p99 is the second worst of about 100 revocations. Its airtime rose by 0.5 to 1.0%, and that of `incident` by 1.5 to 2.0%, on the seeds 1 to 3 of the first table. The single longest
distrust in `incident` is about 100 ms longer than before. The limit of 58 ms is far off, for the period's 100 ms and the repetition of a lost notice, and shortening either costs airtime.
