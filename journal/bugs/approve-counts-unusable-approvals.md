# `decision approve` calls a proposal ready that the cluster refuses

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a change to operators needs the threshold of administrators, and another such change invalidates a
  waiting proposal (`docs/cli.md`).
- **Symptom:** a site operator approved a proposal, and the command printed "2 of 2 approvals. Run `qlease decision
  submit`". It printed the same for a proposal that a later change had invalidated. Both submissions exited with 3.
- **Cause:** `write_proposal` in `crates/qlease/src/commands/client/decision.rs` counts all signatures, and `Approve`
  checks neither the signer's role nor `expected_version`.
- **Fix:** `--propose` and `decision approve` refuse a key that is not an administrator's, and a proposal of an outdated
  version. The count includes only present administrators.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (an administrator approves valid proposals).
- **Test:** `testing/system/test_approvals.py`.
