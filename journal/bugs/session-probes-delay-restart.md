# Session probes slow robots after their only gateway restarts

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Every admitted robot stays trusted by its neighbours.
- **Symptom:** Eight agents reached one gateway through a proxy with a round trip of 40 ms. Ten of 13 restarts slowed a robot, for up to 0.24 s.
  None did with agents from before a01074db, and one with those of 0.3.0. A round trip of 10 ms slowed no current agent.
- **Cause:** Since [the fix against forged replies](forged-notices-end-trust.md), the hello waits until three probes have each reached the
  renewal timeout. Key proofs expire meanwhile.
- **Fix:** The probes overlap. They take 90 ms, or two round trips and 20 ms if that is longer, instead of nine round trips. When the last
  session closes, the outstanding proof requests are due at once, and leave when the next one opens. The timer that closes a session now also
  updates the open gateways. Behind the proxy, which adds a few ms, 2 of 13 restarts then slowed a real agent, for up to 0.07 s. Before,
  10 of 13 did, for up to 0.42 s. With a gateway and half of the agents of 0.3.0, it was 2 of 13, for 0.02 s.
- **Second fix:** The handshake's three round trips were the wrong guess for what remained. The proofs of the sync that the restarted gateway rejected
  waited for the next period. A robot now sends them as soon as the session is open. No round trip up to 100 ms then ends trust; before, 60 ms gave 282 ms and 100 gave 1,118.
  This is the longest time in ms during which any of eight robots distrusted a neighbour, over 40 restarts in virtual time:

  | Round trip, ms | 32 | 40 | 48 | 60 | 80 |
  |---|---|---|---|---|---|
  | Before | 12 | 380 | 508 | 820 | 1,220 |
  | Probes 30 ms apart, a failed attempt | 0 | 260 | 232 | 580 | 850 |
  | The same with immediate requests | 0 | 140 | 228 | 510 | 840 |
  | Overlapping probes | 0 | 0 | 146 | 458 | 830 |
  | Now: a hello beside the first probe, whose welcome counts if it has the [pinned key](forged-notices-end-trust.md) | | 0 | 66 | 336 | 628 |
  | Before, with the probes removed | 0 | 0 | 28 | 268 | 792 |

- **Rejected,** by analysis: using a new session while the old one is probed. A forged welcome would divert the robot's proofs for a round
  trip, and set its sequence number.
- **Cost:** On a slow radio, a shorter burst of loss now lets forged replies close a session: 20 ms covers all three probes.
- **Test:** `crates/robot/robot/tests/renewal/gateway_restart.rs`
