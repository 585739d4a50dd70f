# Two keys shared their saved decisions

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** with `operator.admin` and `operator.eva` in one directory, a viewer's `decision resend` sent and deleted the
  administrator's revocation.
- **Cause:** the directory's name dropped any extension, and nothing compared the author.
- **Fix:** only `.key` is dropped, and a client handles only its own decisions. It still reads its own from the old directory.
  Another key's decision in its own directory is an error, because a replaced key must not hide a saved revocation.
- **Cost:** a key file with another extension has a new directory.
- **Test:** `testing/system/test_saved_decisions.py`, and `processes.rs` and `saved.rs` in
  `crates/operator/client/tests/client`.
