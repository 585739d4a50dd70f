# A failed edit left the old preview signable

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** after an edit was refused with 400, submitting the old preview revoked the robot that the edit had removed.
- **Cause:** the old preview was replaced only after the new one was planned.
- **Fix:** it is withdrawn first, even before the rest of the request is parsed. It can be edited again until an edit succeeds. Of
  two concurrent edits, the loser's preview is removed.
- **Cost:** after a failed edit the operator needs a new preview.
- **Test:** `testing/system/test_console_submission.py`, and `outcomes.test.js` in the console's
  `web-tests`.
