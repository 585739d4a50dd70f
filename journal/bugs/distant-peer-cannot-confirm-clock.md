# One slow link keeps five working replicas from issuing leases

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** renewals need five working replicas (A1, B10), each with "a round trip of at most 400 ms to four" peers (`docs/deployment.md`).
- **Symptom:** replicas 0 and 1 have a round trip of 440 ms, and all other links are fast. `status` says that two more may fail. Replicas 5 and 6 stop,
  and leases continue. Then replica 0 restarts, and stays at "the peers have not confirmed the wall clock". No robot has a lease until another replica returns.
- **Cause:** `attester/clock_monitor.rs` discards each sample above `ROUND_TRIP_MAX`, and needs four peers. To tolerate any two faults, a replica therefore
  needs 400 ms to all six peers, not to four. `status` names neither the slow link nor this cause.
- **Proposed fix:** count slow links against the fault margin and name them, or accept slower samples with their uncertainty.
- **Test:** `testing/regressions/storage/distant-peer-cannot-confirm-clock.py`, expected to fail.
