# A slow link holds back a saved revocation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `decision resend` and the console send a saved revocation unless a robot has gained trust since the signature, and
  `--timeout` is the wait for each read (`docs/cli.md`).
- **Symptom:** one of 4,000 imported robots was revoked during an outage, and no decision followed the import. With 1 Mbit/s from each
  replica, `decision resend --timeout 60` exited with 3: "no replica supplied valid audit log entries". The robot stayed active. If all
  replicas shared one link, the resend succeeded after over 3 MB: in 16 s at 2 Mbit/s, 27 s at 1 Mbit/s and 52 s at 0.5 Mbit/s.
- **Cause:** `check_added_trust` in `crates/operator/client/src/change.rs` reads the robot's last log entry, here the whole import, with a
  fixed timeout of 2 s, and so from all seven replicas in turn. Only `NoQuorum` makes it retry with the full timeout. A page that times out
  gives `LogUnavailable`, which `compare_with_log` turns into `NeedsConfirmation`.
- **Fix:** the 2 s apply only to a read of the log head, which shows whether there is a quorum. The comparison has the full timeout,
  which restarts while a page arrives.
- **Cost:** one more small read for each attempt. The resend still reads the whole import before it sends the revocation.
- **Runs:** 3 of 3 with the trigger, and 0 of 1 with `--control` (no rate limit).
- **Test:** `testing/system/test_saved_decisions.py`
