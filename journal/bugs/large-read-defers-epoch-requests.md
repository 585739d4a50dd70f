# A large read keeps a console from learning a key rotation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A healthy cluster acknowledges a revocation, and a client follows epoch changes (R11).
- **Symptom:** A console reads an import of 60,000 robots at 8 or 12 Mbit/s, and the keys are rotated twice meanwhile. The next revocation
  ends with 504 and `outcome_unknown`, in one run for 32 s. Before the [change to epoch requests](client-never-learns-epochs-on-slow-link.md),
  or with only one rotation during the read, it is acknowledged within 7 s.
- **Cause:** By reading: after it has learnt an epoch, the client polls for another. `Call::sample_progress` counts every partial response on
  the shared connections as progress of that call. The call then neither ends nor repeats its request, and new hints wait for it, until
  the other transfers have paused for 3 s.
- **Fix:** A connection's progress defers a request only while that replica owes the same call a response. In one run, the revocations
  after three rotations were acknowledged in 2.9 to 4.8 s.
- **Cost:** None. The response still waits behind the page that its connection is transferring.
- **Test:** `responses_to_other_calls_defer_no_request` in `crates/operator/client/src/transport/progress.rs`, and
  `testing/system/test_slow_links.py`.
