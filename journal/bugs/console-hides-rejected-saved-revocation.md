# The console deleted a rejected saved revocation without a word

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a console sent a saved revocation with a mistyped ID, and deleted it. No page showed that, and `decision resend`
  exited with 0.
- **Cause:** every final result deleted the file, whether or not anybody was there to read it.
- **Fix:** a sender without an operator deletes the file only after full success. Otherwise the console shows an alert with the
  causes. `decision resend` deletes a rejected change only after it has printed the result, so an interruption at its question
  loses none.
- **Cost:** the alert stays until a command settles the change.
- **Test:** `testing/system/test_console_submission.py`, and the model in
  `crates/operator/client/tests/client/processes.rs`.
