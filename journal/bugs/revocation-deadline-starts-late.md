# The deadline of R8 started late behind a full window

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** With commits blocked and round trips of 400 ms, a revocation behind 1,500 others of its author stopped its site after 4.5 s
  instead of 3. Behind 1,000 others and at 4 ms it was on time.
- **Cause:** A replica leaves an author's further decisions unread while their window is full, and counted the 3 s from reading.
  A stalled window also took 7 s to admit all that a client can send.
- **Fix:** For a decision that arrives behind 1 MiB of others, the 3 s count from the window's last progress, if that is earlier. After 2 s
  without progress the window admits a client's whole 24 MiB. A timely commit restores the deadlines from reading, so a failed round stops no site.
- **Rejected:** Counting from submission while the author's earlier revocations commit. Each burst above the cluster's capacity would stop
  sites again ([backpressure](../backpressure.md)). Time in such a queue therefore does not count. Any commit of a decision that is not
  overdue is progress, so a trickle still postpones the deadline by up to 3 s.
- **Cost:** After a stall of 2 s in a burst, replicas hold up to 9,500 of an author's revocations instead of about 2,400. Those that then
  need over 3 s to commit stop their sites until they do.
- **Test:** `r8_deadline_of_a_revocation_behind_a_full_window_counts_from_its_submission` in `testing/dst/tests/simulation/replica/bursts.rs`
  and `r8_stalled_window_admits_a_whole_client_window_one_second_before_its_deadline` in `backlog.rs`, which fail without the fix.
  `r8_stall_that_opens_the_window_and_then_ends_stops_no_site` checks the opposite direction.
