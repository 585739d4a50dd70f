# An earlier admission of one robot holds back a saved revocation of many

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the console sends every saved revocation of its key unless a robot has gained trust since the signature. The
  question about the 24 hours before it is documented, but not for an entry that "your client had already seen applied".
- **Symptom:** an administrator admitted one robot to a zone. A responder then ran `robot list` and `audit list`, started a console,
  and revoked 500 robots on the command line during an outage. After the outage all 500 stayed active, and `decision resend` exited
  with 3. The console of release 0.3.0 revoked all of them unattended.
- **Cause:** `observe_sequence` in `crates/operator/client/src/pending.rs` updates only memory. The `.sequence` file is written only
  after this key's own change that adds trust, which a responder never makes. So a responder's command line always saves the
  baseline 0, and `find_added_trust` in `change/later_changes.rs` treats each admission, move, reinstatement and key rotation of the
  last 24 hours as possibly later. One such entry holds the whole change.
- **Fix:** sharing the baseline alone does nothing for a key that has never read the log. So an entry that was signed before the
  revocation holds nothing back, as in 0.3.0, with one exception: the change only repeats revocations that were being lifted. Each of
  its robots then has an unseen reinstatement that directly follows the previewed version. Without a preview, it must directly follow
  a revocation by the same key, and be signed at most 5 minutes earlier. Each newer log head is now written to the `.sequence` file.
- **Revised:** this rule [let a fast clock hide later trust](fast-clock-hides-later-trust.md). It now applies only to a revocation or zone
  removal without previewed versions or a recent log position.
- **Not changed:** in that exception, the log cannot tell a reinstatement that was applied just before the signature from one that was
  applied after it, so both need a confirmation.
- **Cost:** any other reinstatement that was signed before a revocation and applied after it loses to the revocation, as R5 orders.
  A key with a pending directory writes 8 bytes, without a sync, for each new log head that it reads.
- **Runs:** 3 of 3 with the admission, 0 of 1 without, and 0 of 2 with release 0.3.0.
- **Test:** `testing/system/test_console_submission.py`, and `crates/operator/client/tests/client/saved.rs`
