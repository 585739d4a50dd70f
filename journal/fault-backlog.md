# The backlog after a fault

## Problem

On a tenth of the radio, [nearly every fault](stall-traffic.md#other-faults-on-a-tenth) started an overload that outlasted it. The channel is 65 to 85% busy, and a robot has
about three spare frames a second. Frame logs showed the same three stages after each fault:

1. All robots need a certificate, a session or their proofs within 300 ms. The queue is full before any gateway has a sample of it.
2. A full queue drops most advice. Requests to peers, their pushes and their answers then take half of the channel, and retries a quarter.
3. After 1.6 s the gateways shed proofs. That slows every robot for 4 s more, although the backlog was nearly served.

Figures are the limited time for each robot, in virtual time with 160 robots, two Byzantine replicas and 50 decisions a minute.

## Outages and stalls

Single runs are chaotic, so each change was switched at random in 300 runs, and later in 210. A linear fit gave its own gain, with an error of about 0.3 s.

| Change | Radio out for 3 s | Replicas restart after 3 s | Gateways pause for 3 s |
|---|--:|--:|--:|
| A robot delays its download by a multiple of its first delivery's queueing delay | 0.4 worse | 2.2 | 0 |
| After a silence, each sync that met no queue resumes one robot, instead of all | 1.8 | 0.2 worse | 0.1 |
| No proofs are pushed while the queue has 80 ms | 1.3 | 0.5 | 0.4 |
| Extra syncs are shed while it has 120 ms | 0.5 to 0.6 | 0.6 to 1.8 | 0 to 0.3 |
| A robot follows that advice if its own delay is 80 ms | 0.1 | 1.2 | 0.5 |
| Its timeouts follow that first delay | 0.4 | 0.5 | 0.7 |
| No second gateway is asked while the download waits | 0.4 | 0.6 | 0.5 |
| Proofs are shed only 3 s after the queue began, instead of 1.6 | 0.6 | 1.1 | 1.0 |
| Only 6 s after the fault, instead of 4 | 0.5 | 0.5 | 0.8 |
| A sample that an access point did not take is offered again | 0 | 0 | 0.5 to 0.7 |

The first needs no estimate of the capacity. The first deliveries are a burst, so a robot's delay is its position in it times a frame's airtime.
The longer wait before shedding cost leases at the onset of a real overload, so it applies only after a silence, a stall or another gateway's failure.

| Rejected | Result |
|---|---|
| Ignoring syncs that a paused gateway had held for 300 ms | 1.1 s worse |
| Doubling the timeout of a request to a peer after one timeout | 0.1 to 0.4 s worse |
| Tolerating a relapse in an overload's first 6 s | Up to 0.7 s worse |
| No extra sync while a retry is unanswered | 0.2 to 0.4 s better, but three tests with a dead gateway or roaming gaps then missed their limits |
| Keeping the peak below 120 ms during the backlog | 0.5 to 0.9 s worse |

## A gateway's restart

Each row adds to those above, on four to six seeds.

| Change | Mean, s |
|---|--:|
| None | 8.6 |
| Robots return to the gateway only when all have their sessions again. It had lacked their peers' proofs. | 7.8 |
| One check of the session instead of three, if another gateway serves the robot | 3.4 |
| Hellos spread over 6 s instead of 2 | 0.01 |

Further faults appeared with the changes above, or on other seeds:

- Any retry ended the delay of the hello, so a queue caused all hellos at once. Now the other gateway must have failed to answer.
- Robots asked the restarted gateway to confirm an overload, and stayed, because it had no samples.
- With a dead gateway, one lost frame needs a second retry. That counted as a roaming gap, and the dense retries collapsed the channel on one seed in four. So did retries at a restarted gateway.
- One gateway's short burst confirmed another's order to shed proofs. A confirmation now needs that level.
- When both gateways restart, each robot delayed the hello to one of them, and neighbours shared none. On an idle radio that cost 1.1 s, and 2.8 s with the longer spread. It is now 0.5 s.

## A deferred certificate

A deferred summary named its object, so the next request asked for that object's fragments. Two seconds later the site had changed, and the gateway sent nothing. With two
gateways a robot lost two renewals so. Asking for the newest object instead took the time without a lease on 5% of the channel from 0.2 to 9.0% down to 0.1 to 2.5%, on six seeds.
That comparison includes the rejected wait for unanswered retries.

## Result

| Fault on a tenth | Before, 3 or 4 seeds | After, seeds 901 to 910 | On an idle radio | Until the last robot has recovered |
|---|--:|--:|--:|--:|
| A gateway restarts | 7.5 to 11.3 s | At most 0.1 | 0 | Up to 5.0 |
| The radio fails for 3 s | 4.4 to 9.7 | At most 0.9 | 0 | 3.6 to 6.5 |
| All replicas restart after 3 s | 5.7 to 6.6 | 1.4 to 2.0 | 0.7 | 3.5 to 5.8 |
| They stall for 3 s | 0.4 to 0.9 | 0.3 to 0.4 | 0.4 | 0.2 to 1.9, from up to 6.3 |

Those faults all began at second 10. In `faults-on-a-tenth.toml`, shortly before the last changes, one seed in eight still lost 6 s to a restart that met a revocation and a change of the site.
Another lost 9 s to an outage that followed an overload.

## Marginal tests

Any change alters every later frame of a run, and some field tests allow less than one robot's loss of one contact. Five failed with the first version. Three passed without
the wait for unanswered retries. Two led to further changes, each checked on only six seeds or fewer, so their passing is weak evidence:

- An echo from the future counts as a fault, and the advice beside an echo that is too old is ignored. Seed 1 of the false echoes went from 0.148% to 0.014.
- Dense retries are at most 50 ms apart. A burst of loss at the end of a roaming gap had outlasted the margin. `early-contacts` with 180 robots had missed its limit on two of six seeds before all these changes.

Two more failed later, for real reasons. Shedding at 80 and 120 ms degraded a slow channel with ML-DSA certificates for 0.028% of the time, so without a fault both thresholds are now 240 ms.
The backlog's delay was added to a stall's spread, which made a recovery 520 ms long. The table above precedes these two changes.

## Left to do

- Gateways that stored the robots' public keys would make a restart free.
- When losses begin to last, dense retries and the margin add 70 points of a tenth within a second. They should start gradually.
- The two retry policies remain, and so does the useful airtime on 3 and 2% of the channel, which was not measured again.
