# Cheaper proofs and notices

Figures are µs of airtime per robot-second in `tenth-of-radio` on the whole channel, in virtual time with two Byzantine replicas, on seed 1 unless
stated. A temporary hook in the simulator's radio decoded every datagram for the breakdowns.

## Problem

After the [grant table](grant-table.md), a robot took 804 when steady and 1,171 in the incident.

- Of its 20 proofs a second, five were for contacts that the application had stopped listing.
- In the incident, notices took 2.1 frames a second, and the requests that caused most of them 0.74. Each new contact with a revoked robot was
  requested at both gateways, and each notice was confirmed at the second.
- If a gateway died, its proofs outlived the other's notices (R12), and distrust took 2.0 to 2.4 s at p99.

## Changes

| Change | Steady | Incident | Distrust p99, ms |
|---|--:|--:|--:|
| Before | 804 | 1,171 | 334 |
| Proofs pause 250 ms after a contact's omission | −20 | −16 | |
| No requests for 5 s (later 10) for a peer whose notice the headers or the table confirm; the second gateway's notice replaces the confirmation | −5 | −140 | 377 |
| The second gateway's notice replaces the repetition | 0 | −17 | 352 |

The first row's gain is that of the proofs' bytes in the breakdown. A contact that returns from a pause is never paused again, because its omissions are
dropouts, or the calls of a second client with another list.

## Distrust when a gateway fails

The gateway that did not deliver a robot's proofs knows them from forwarding, so it sends the notice too. That cancels nothing, but the robot then renews
at once, and the header ends the trust. Letting that notice cancel the other gateway's proofs would need no renewal, but would let any gateway slow any robot.

| 200 revocations among 700 robots, p99 in ms on seeds 1 to 4 | Killed | Restarted | Withholds notices |
|---|---|---|---|
| Before (seeds 1 and 2) | 2,032 to 2,386 | | |
| Second notice and early renewal (seeds 1 and 2) | 1,802 to 2,392 | | |
| A robot that is revoked itself believes one gateway | 546 to 702 | 552 to 618 | 1,072 to 1,720 |
| A gateway repeats its notice unless another works | 518 to 536 | 504 to 544 | 542 to 882 |

The second row was a wrong guess about the tail. It came from holders that were revoked themselves: they get no header, and keep their lease while
one gateway is silent. In the third, 0.75% of single notices were lost, which is 11% of revocations with 15 holders each. A gateway takes a revoked
robot's holders as its sample: another gateway works if it is the primary of one of them, and none has just left it.
It samples again after 220 ms, because the first revocations after a failure precede that evidence.

**No push for ended contacts failed.** It saved 12 more, but a contact that resumed within 3 s trusted its held proof until the next sync, and the p99 was
918 ms. An extra sync at each resumption shortened that trust to 10 ms, which still counts. Dropping the proof would slow a robot after each sensor dropout.

## Short notice

| Change | Case | Before | After |
|---|---|--:|--:|
| A new contact's first proof joins any sync and any push | 1 s of notice, half never near; seeds 1 and 2 | 1,461; 1,519 | 1,098; 1,156 |
| A peer that turns back gives no sample of the notice time, and a grant is not requested while no later header can prove it | Steady | 715; 806 | 671; 755 |
| Three extra syncs or pushes may follow each other without the spacing | No notice: limited time on the whole channel, % | 4.05; 4.11 | 3.61; 3.64 |
| | The same on a quarter of it | 4.78; 4.88 | 4.10; 4.26 |

One short sample had made the next eight contacts request at once. Asking for a grant of a later version had repeated four frames every 80 ms until the renewal.

**An unannounced contact cannot be much faster.** Whichever robot senses the other first waits for four radio hops, of 4 ms on average. At 1.25 such contacts
a second, that is 2.0% of the time. The 2 ms iterations of these runs add about 0.6, and lost frames and roaming gaps about 0.4.

| `unannounced`, seed 2 | Limited when steady, % |
|---|--:|
| As it is | 4.16 |
| Without loss and roaming gaps | 3.63 |
| On the whole channel | 3.59 |
| With the simulator's default iteration of 0.5 ms (2.96 to 3.06 on seeds 101 to 105) | 3.00 |
| With iterations of 0.1 ms, no loss and the whole channel | 2.07 |

A simulated robot reads its socket once in an iteration, where an agent wakes at once. The case keeps its 2 ms, and so misses 3.1%.

## Fewer confirmations, and smaller formats

| Change, on seeds 1 and 2 | Steady | Incident |
|---|--:|--:|
| Before | 671; 755 | 936; 963 |
| After two gateways have only a later grant, no requests until the next header (seed 2) | 756 | 926 |
| A single notice after recent removals waits 100 ms for the second gateway, and the quiet time is 10 s | 665; 755 | 900; 912 |
| The same with admission, on a tenth of the channel | 669; 756 | 902; 911 |
| A refresh takes 10 bytes up and 12 down, instead of 11 and 18 | 656; 741 | 897; 907 |

The nonce's random bits now change only at a start or when the time steps back, so a gateway delivers them once for each contact. A peer can then predict
later nonces, which gives it nothing: it holds the pair key. A nonce of two bytes would have saved a third of that without state, but weakens the replay check.

## Roofline

| Part, steady on seed 1 | Frames a second | µs/s | Least for these formats |
|---|--:|--:|--:|
| Syncs and replies: frames, IP and session headers | 2.02 | 228 | 226 |
| Proofs of 10 near and 5 approaching peers | | 58 | 53 |
| Lease queries and chain values | | 38 | 38 |
| Certificates, 0.3 a second | 0.92 | 270 | 268 |
| Contact reports and idle sessions | 0.23 | 31 | 6 |
| Requests, notices, retries and grants | 0.24 | 31 | 10 |
| Total | 3.41 | 656 | 601 |

So the exchange is within 10% of its roofline. Certificates vary with the seed's changes, up to about 450 when every renewal needs one, and the roofline is then 780.
An incident adds two pushes for each of 0.3 notices a second, 66 in all. What remains is to let contact reports and keep-alives share the sync's frame.

## Results on fresh seeds

Seeds 31 to 40 in virtual time, with blocks 250 ms apart. Blocks 90 ms apart raised the incident to 979 to 1,109 on seeds 21 to 23, and one collapsed:
22 headers add a frame to each renewal.

| Case | Result | Target |
|---|---|--:|
| `tenth-of-radio`: steady airtime | **655 to 832**, mean 767 | 750 |
| Its incident | **879 to 910**, mean 900 | 900 |
| Its limited time, %; distrust p99, ms | At most 0.003; 475 | 0.1; 700 |
| `cold-boot`: degraded, % | 0.1 to 1.0 | 5 |
| Distrust p99 if a gateway is killed; restarts, ms | 500 to 598; 442 to 545 | 800 |
| If it withholds notices | 557 to 614 on eight seeds, **856 and 942** | 800 |
| No notice, whole channel, four seeds: limited % with iterations of 0.5 ms; of 2 ms | 2.3 to 2.5; **3.2 to 3.6** | 3.1 |
| The same on a quarter of the channel with 2 ms, two seeds | **4.1, 4.3** | 3.1 |
| Robot core on a loaded machine, without link-time optimization: 640 robots; 10,000; 30,000, µs/s | **153 to 222; 228 to 256; 265 to 268** | 200 |

Steady airtime follows the seed's site changes, because all but about 390 is certificates. In one killed run, one robot lacked its lease for 0.3 s.
The robot's profile is flat, and mostly cache misses of robots that share a core. The simulator needed 3.4 GiB for 30,000 robots with tables.

With a withholding gateway, 2 of 800 traced revocations ended only with a scheduled renewal. In one, the second gateway's notice preceded the first
proof from the other, so no dispute began. Starting one whenever such a peer becomes trusted would cover it, but would add renewals to each false notice.

## Toward the roofline

`benchmarks/run airtime tenth-of-radio` prints the breakdown. Seeds 1 to 5, on a tenth of the channel:

| Change | Steady | Incident |
|---|---|---|
| Before | 658, 745, 805, 720, 791 | 882, 900, 899, 894, 917 |
| [Large fragments](lease-update-size.md#large-fragments) | 627, 700, 755, 681, 749 | 875, 890, 888, 890, 905 |
| The three changes below | 619, 690, 743, 670, 738 | 855, 862, 862, 863, 877 |

- **Most notices of an incident were pushed three times.** A gateway repeats its notice if a holder has just left the other gateway, and revoked holders take turns at
  both. They no longer count. That is about 17 of the incident's gain.
- An approaching robot's proof is requested 100 ms before it is needed, instead of 200. Scheduled syncs deliver it within 2 s, so the earlier request mostly crossed them (9).
- A cookie is replaced after 30 minutes instead of 5, which cost a frame at each gateway (3 in a window with a change, 0.6 on average).

Real agents also asked both gateways for the directory's version every 20 s, which cost 23 µs/s that the simulator never counted. The acknowledgement of a contact report
now has that version. They also downloaded the 10 kB of zone names at each start, and now store them.

**The steady target is still missed on busy seeds.** On seeds 101 to 115 and 201 to 210, which tuned nothing, the airtime was 613 to 776, and five of the 25 exceeded 750.
The incident took 833 to 888. On seed 204 every renewal needed a certificate:

| Part | µs/s |
|---|--:|
| Fragments | 345 |
| Scheduled syncs and their replies, with each certificate's last fragment | 369 |
| Contact reports and keep-alives | 34 |
| Extra syncs, pushes and retries | 28 |

| Not built | Gain, by arithmetic | Why not |
|---|--:|---|
| The primary's contact report shares a sync's frames, and the backup's replaces a keep-alive | 9 | Reports have their own rate limit, and their own handling after a gateway's pause. The gain alone does not reach the target. |
| A successful sync between two renewals counts as the renewal | 35 | After a change, all robots would download within one second instead of two. |
| Every seventh sync goes to the backup, in place of its keep-alive | 13 | A gateway that withholds would cost every robot a period of proofs. |
| Gateways refresh routes from forwarded syncs | 13 | The keep-alive also holds NAT entries, and finds a restarted gateway. |
| No chain values between renewals on a busy site | 7 | They are the slack for gaps and stalls. |
