# A gateway's failure overloads an access point with 250 robots

- **Status:** fixed for 250 robots by [admission](../admission.md#a-second-reading): five faults on 20 seeds keep the renewal budget. It is open for 600. The rest describes 0.4.0.
- **Found by:** the project's own measurements.
- **Symptom:** In the 5 s after a gateway starts to delay replies or send false notices, the renewal p99 was up to 733 ms and up to 7% of
  the time was degraded.
- **Cause:** All robots repair their contacts through the other gateway at once, on a channel that is already busy.
- **Fix:** [Fixed phases and shrinking timeouts](withholding-gateway-slows-dense-site.md) do not remove it: a failover that begins with
  the downloads of a new certificate still exceeds the channel ([gateway choice](../gateway-choice.md)).
  The test of this failover asserted nothing about those 5 s. It now
  does for a dead gateway, and the test below covers every fault.
- **Failed attempts:** In a trace with a delaying gateway, a site change had the channel 83% full. The failover doubled the proofs' share
  to 65%, and probes added up to 18%. These are means for that fault; no variant meets 300 ms on every seed.

  | Attempt | Seeds | Degraded, % | p99, ms | Worst p99 |
  |---|---|--:|--:|--:|
  | None | 1 to 8 | 0.48 | 378 | 643 |
  | A batch spacing of at most 40 ms | 1 to 8 | 0.27 | 367 | 668 |
  | A spacing of at least 60 ms and a refresh age of 900 ms, once a tenth of the deliveries show a queue | 1 to 8 | 0.07 | 314 | 582 |
  | That, and a second download after one round trip instead of four | 1 to 8 | 0.10 | 223 | 401 |
  | None | 1, 3, 4, 7 | 0.94 | 578 | 643 |
  | A second download at once if the backup's reply overtakes the primary's | 1, 3, 4, 7 | 7.1 | 497 | 819 |

  The fourth row is the best lead. On four seeds it also took false notices from 5.4 to 3.0%, and a gateway that starts withholding in an
  incident from 0.9 to 0.05%. It is not in the product, because `slow-radio` had 0.04% degraded time with it, against about 0.015%,
  and its effect on roaming gaps was not measured.
- **Test:** `dense_access_point_keeps_full_speed_in_an_incident_after_a_failover` in `testing/chaos/tests/scenarios/faulty_gateway.rs`.
