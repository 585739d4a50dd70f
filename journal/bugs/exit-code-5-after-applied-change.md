# `join-token revoke` reported an acknowledged change as not sent

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** if the operator's link failed right after the receipts, the command exited with 5, although the token was revoked.
- **Cause:** it read the token once more to print it, and returned that read's error.
- **Fix:** the result is built from the read before the change and the receipts.
- **Cost:** the printed `used_count` is the one from before the revocation.
- **Test:** `testing/system/test_join_tokens.py`.
