# `doctor` stops warning about a removed key's join token once the name is reused

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** commands warn about the usable join tokens of a removed operator. To change a role, an operator is
  removed and added again with a new key (`docs/cli.md`).
- **Symptom:** `doctor` warned about the token of the removed `eva`. After `eva` was added again as a viewer with a new
  key, the warning was gone, and the token was still usable.
- **Cause:** `list_token_authors` in `crates/operator/client/src/join.rs` and `list_operator_warnings` in
  `crates/qlease/src/commands/doctor/cluster.rs` identify the creator by name.
- **Fix:** tokens are matched to operators by the creator's key fingerprint, in `doctor` and in `operator remove`.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the new key has another name).
- **Test:** `testing/system/test_doctor.py`.
