# A faulty proposer fills every disk with padding (K3)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** With one replica that pads its proposals and one that asks to rejoin in each heartbeat, a correct replica stored 18 MB in 2 s
  although no operator had submitted anything.
- **Cause:** A block is valid if it decodes, because execution skips invalid decisions. Replicas retain 10,000 blocks whatever their size.
- **Fix:** Not attempted. Voters could refuse decisions that do not verify, but must still accept those whose author was removed in transit.
  A limit on retained bytes would bound the disk use but not the writes.
- **Test:** `proposer_cannot_fill_the_disks_with_decisions_that_nobody_signed` in `testing/dst/tests/simulation/replica/overload.rs`,
  expected to fail.
