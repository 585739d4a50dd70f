# Second reading: key proofs, notices and the simulator's metrics

A reading by someone who did not write this code. Nothing was run for it. It covered the robot's proofs, notices, grants and time
bounds, the gateway's forwarding, the renewal and availability metrics, the uplink emulator, and the changed field and latency tests.
It did not cover the key exchange, application messages, batch scheduling, the gateway's mailbox or the simulated neighbours.

## Proofs and notices

No safety fault was found.

| A gateway cannot | Because |
|---|---|
| Extend or postdate a proof | The tag covers all 64 bits of the time, which expands to at most the verifier's upper bound. The deadline follows that time, not the arrival. |
| Substitute a key | A candidate becomes the pair key only under a verified grant with its hash. A changed hash discards the proofs. |
| Cancel another gateway's proofs | Deadlines and notices are kept for each gateway, and follow it when the list changes. |
| Withdraw a robot's lease alone | Every gateway must claim the removal. So an unreachable address in the list leaves a revoked robot to its lease's expiry. |

## Metrics and the emulator

- Leases beyond the scheduled ones do not dilute the percentiles: each scheduled time gives one sample. Advancing the phase can add at
  most a third more. Chain values in a delivery can answer a due renewal, which is a real lease.
- A datagram that a full uplink queue drops no longer counts as sent. Measure a flood's traffic on an uplink without a limit.
- An overflow delays a TCP segment by one retransmission, and the sender never backs off.

## Tests that became weaker

| Test | Change |
|---|---|
| `slow_radio_keeps_full_speed`, `withholding_gateway_slows_no_robot` | They ran on one seed, and are now ignored as misses. |
| The overload test | It no longer asserts 80% of useful airtime. It was ignored before; its recovery part now runs. |
| `latency::*` | They use virtual time, so a behaviour's CPU cost no longer counts. |
