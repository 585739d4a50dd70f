# The warning about a removed operator's token suggests an invalid command

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `operator remove` and `doctor` name the command that ends a removed operator's join token.
- **Symptom:** That command, `qlease robot join-token revoke ID`, exited with 2, and the token stayed usable.
- **Cause:** `list_token_warnings` in `crates/qlease/src/commands/doctor/operators.rs` omits `--token`.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (`--token-file`).
- **Fix:** The warning has the option.
- **Cost:** None.
- **Test:** `testing/system/test_join_tokens.py`.
