# A repeated proposal with a removed approver prints two results

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** With `--output json`, standard output [is JSON](../../docs/cli.md).
- **Symptom:** A second `decision submit --output json` of such a proposal printed its result twice, which a JSON parser refuses. The exit code was correct.
- **Cause:** [`submit_proposal`](removed-approver-leaves-outcome-unknown.md) in `crates/qlease/src/commands/client/decision.rs` submits again after every error,
  even after it has printed the receipt of a rejected entry.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (another operator is removed).
- **Fix:** Only an unacknowledged proposal is sent again.
- **Cost:** None.
- **Test:** `testing/system/test_command_results.py`.
