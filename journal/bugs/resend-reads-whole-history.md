# A resend reads each robot's whole history, while other saved revocations wait

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** `decision resend` sends a saved revocation unless a robot has gained trust since the signature (`docs/cli.md`).
- **Symptom:** after eight label changes of 2,000 robots, the resend of one revocation received 3.8 MB instead of 0.5 MB. Of 34 saved
  revocations at 20 Mbit/s, two robots were still active after 80 s and 179 MB. Before
  [an earlier fix](label-hides-reversed-reinstatement.md), all were revoked after 12 s.
- **Cause:** without a preview or a log position, `list_reversed_entries` in `crates/operator/client/src/change/later_changes.rs` reads
  every entry after the robot's enrolment, separately for each change. `resend_pending_decisions` runs 32 changes at once, and a change
  counts until those reads end.
- **Runs:** 3 of 3, 0 of 1 with `--control` (one label change), and 0 of 2 before that fix.
- **Test:** `testing/regressions/submission/resend-reads-whole-history.py`, expected to fail. It counts the bytes of one resend.
