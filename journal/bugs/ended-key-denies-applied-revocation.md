# A resend by a key that has ended denies an applied revocation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A revocation ended with exit code 4, and committed. After the key's end, `decision resend` said that it "was refused and cannot commit", and
  deleted the saved decision. An unsent one was deleted too, although the key can be extended.
- **Cause:** The client holds a decision back until the replicas know its key, and took their refusal of the key for one of the decision. That is right for an unknown
  key, which can have sent nothing, but not for one that has ended. A removed key skips that check.
- **Fix:** If an earlier attempt may have sent the decision, as for a saved one or a proposal file, the outcome is unknown and the file stays.
- **Test:** `test_resend_by_an_ended_key_does_not_deny_an_applied_revocation` in `testing/system/test_resend.py`.
