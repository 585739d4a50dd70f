# A proposal with a removed approver has an unknown outcome forever

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Another change to operators [invalidates a waiting proposal](../../docs/cli.md#operators-and-approvals), which gives exit code 3.
  `decision status` resolves exit code 4.
- **Symptom:** An administrator approved a proposal and was removed. In a healthy cluster, `decision submit` then exited with 4 and said "no quorum".
  `decision status` also exited with 4, although the proposal could never apply. Its details did name the removed key.
- **Cause:** `Rejection::is_final` treats a removed approver as temporary, because a replica could strip that approval. But the removal has also
  changed the configuration version.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (another operator is removed).
- **Fix:** After a failure, `decision submit` sends the proposal again without the approvals of removed keys.
- **Cost:** One more read.
- **Test:** `testing/system/test_command_results.py`.
