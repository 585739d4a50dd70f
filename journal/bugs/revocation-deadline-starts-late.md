# The deadline of R8 starts late behind a full window (K6)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** With commits blocked and round trips of 400 ms, a revocation behind 1,500 others of its author stopped its site after 4.5 s
  instead of 3. Behind 1,000 others and at 4 ms it was on time.
- **Cause:** A replica leaves an author's further decisions unread while their window is full, and counts the 3 s from reading.
- **Fix:** Not attempted. Reading everything at once is what made bursts stop sites ([backpressure](../backpressure.md)).
- **Test:** `r8_deadline_of_a_revocation_behind_a_full_window_counts_from_its_submission` in
  `testing/dst/tests/simulation/replica/bursts.rs`, expected to fail.
