# An import's revocation is not saved if another row changes too

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A revocation [is saved](../../docs/cli.md#changes-that-are-not-acknowledged) until it is applied, or the exit code is 1.
- **Symptom:** `robot import --update` revoked one robot and labelled another. The link failed during its question, and it exited with 5.
  `decision resend` then exited with 0, and the robot stayed active. Without the label, the same exit codes left it revoked.
- **Cause:** `save_change` in `crates/operator/client/src/change/saved.rs` skips a decision with any entry that does not remove trust,
  and reports no error. An import puts all rows in the same decisions.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (no label change).
- **Fix:** Such an import leaves [the same record](resend-succeeds-for-unplanned-removal.md), also if its preview fails. Separate decisions would
  lose the order of one robot's move and revocation.
- **Cost:** None.
- **Test:** `testing/system/test_saved_decisions.py`.
