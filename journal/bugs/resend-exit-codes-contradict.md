# The manual contradicted itself on exit codes without a quorum

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** the runbook promised exit code 4 whenever a revocation reached a replica, and its resend loop seemed able to end
  with 5 and nothing sent.
- **Cause:** only the text was wrong. A command sends after three replicas know its key, and a resend counts every saved decision
  as possibly sent, so it never exits with 5.
- **Fix:** both pages say so.
- **Cost:** none.
- **Test:** `check_unsent_revocation` in the command-line tests now resends without any replica.
