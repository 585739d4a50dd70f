# A faulty replica could read the log again and again

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** One peer got a log of 127 kB 40 times in 10 s.
- **Cause:** A repeated request for blocks was answered every 250 ms, because a correct peer may have lost the response. Requests for
  audit entries, snapshot chunks and proposals were always answered. Only the peer's share of CPU time limited the bytes.
- **Fix:** Each peer has a budget in bytes. The first request for a block, audit entry or proposal in an hour adds twice its size, and for
  a snapshot chunk eight times. Only bytes that are sent count against it, so abandoned backup transfers are nearly free.
  Without a budget a peer gets one response in 10 s, or four small ones a second. With 10 s for those too, the simulation
  refused correct replicas a single block that they had lost twice. Reconnections and restarts, which a peer can fake, add at most 1 Mbit/s.
- **Rejected:** A backoff for repeated requests. One answered repetition lets the peer read the whole log again.
- **Cost:** A correct replica that needs the same blocks over twice from each peer within an hour, or over eight snapshots from each,
  gets the rest at that lower rate. Six recoveries in a row take equally long.
  After 10 or 60 crashes in mid-download at 5 Mbit/s, catching up on 10,000 enrolments took up to 2.55 s instead of 1.9, and a snapshot up to 4.95 s
  instead of 4.9, in virtual time (`replica_that_crashes_in_ten_downloads_catches_up_less_than_a_second_later`).
- **Not covered:** Pending decisions are always forwarded (R8), and changes of epoch too (R11). Only the peer's share of CPU time limits those,
  and the disk reads for refused requests.
- **Test:** `peer_that_repeats_its_requests_for_ten_seconds_gets_the_log_at_most_twice` and
  `peer_that_requests_overlapping_audit_entries_gets_each_about_twice` in `testing/dst/tests/simulation/replica/bursts.rs`, which fail without the fix.
  `replica_that_repeatedly_loses_its_disk_recovers_equally_fast_each_time` in `recovery.rs` checks the opposite direction.
