# A short router queue makes renewals miss P5

- **Status:** partly fixed: only for the default suite
- **Found by:** the project's own measurements.
- **Symptom:** In `thin-uplink` on seeds 1 to 6, the renewal p99 exceeded 300 ms on three with a queue of 50 ms (up to 494 ms), and on all
  with 25 ms (up to 1,761 ms).
- **Cause:** Replicas send attestations and signed time at the same moment. The queue drops consecutive fragments, which parity cannot
  restore.
- **Partial fix:** Such a queue drops datagrams before it delays any by 60 ms, so the gateway never saw a thin uplink, and did not space its
  time requests. A delay of 15 ms now counts while three feeds have just lost a datagram. With 50 ms, 39 of seeds 1 to 40 now stay under 280 ms.
  Seed 28 has 434 ms in its burst.
- **Cost:** On such an uplink, signed time takes 100 ms longer and two feeds are on standby.
- **Failed attempts for 25 ms:** On seeds 1 to 8, the steady p99 was 614 to 1,638 ms before. Spaced time requests gave 243 to 1,245 ms, and
  also spacing all repairs by 25 ms gave 340 to 1,974 ms. That queue holds under two of a version's ten attestations, so the replicas would have
  to take turns. See also [feed repair](../feed-repair.md) and [fragment retry](../fragment-retry.md).
- **Fix:** An attestation of a [delegated key](../delegated-keys.md) is one packet. On seeds 1 to 7 and 28, the p99 is then at most 107 ms with
  a queue of 50 ms, and 179 ms with 25 ms. A cluster with ML-DSA alone still needs a queue of 64 kB.
- **Test:** `short_uplink_queue_keeps_the_renewal_budget` and `signed_time_fits_an_uplink_queue_of_50_ms` in `testing/chaos/tests/scenarios/field.rs`.
