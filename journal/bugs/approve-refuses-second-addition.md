# `decision approve` refuses a valid addition of an operator after another addition

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** another change invalidates a waiting proposal, "unless both only add operators" (`docs/cli.md`).
- **Symptom:** with a threshold of 2, two additions were proposed. After the first was submitted, `decision approve` exited with 3 for
  the second: "it was applied, or must be proposed again". The cluster applies that proposal if it was approved earlier.
- **Cause:** the fix of [approve-counts-unusable-approvals](approve-counts-unusable-approvals.md). `check_approvable` in
  `crates/qlease/src/commands/client/decision.rs` requires the current configuration version. `change_configuration` in
  `crates/protocol/registry/src/block/configuration.rs` also accepts an addition whose version only other additions have followed.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (both approvals precede the first submission). Release 0.3.0 passes.
- **Test:** `testing/system/test_approvals.py`.
- **Fix:** an older addition can be approved while its operator can still be added. The client cannot tell whether only additions
  followed, so the message states that condition, and `decision submit` reports the cluster's verdict.
