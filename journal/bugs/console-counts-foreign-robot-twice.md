# A revocation that was previewed without a quorum counts another site's robot twice

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The result says which IDs were not applied, and the others were.
- **Symptom:** On the shared console of north, one robot of north and one of south were revoked without a quorum. Once that returned,
  the page said "2 not applied, 1 applied", and the alert "not applied to 2 of its IDs". Both listed the south robot twice.
- **Cause:** The replicas reject its entry, and the later plan also lists it as `ineligible`. `create_report` in
  `crates/operator/client/src/change/state.rs` omits the entry only for the cause `unknown`.
- **Runs:** 2 of 2, one of them in Chromium, and 0 of 1 with `--control` (the preview has a quorum).
- **Fix:** The report omits a rejected entry whose ID the plan names.
- **Cost:** None.
- **Test:** `testing/system/test_console_submission.py`.
