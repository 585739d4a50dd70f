# `--out` overwrites the console's token

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `--out` never replaces a key, token, configuration or device (`docs/cli.md`).
- **Symptom:** `robot export --out` replaced the file of `console --token-file` with exit code 0. It also replaced `genesis.bin`.
- **Cause:** `check_replaceable` in `crates/platform/config/src/output.rs` takes every file that is neither TOML nor an archive
  for a report. The token is 64 hexadecimal digits.
- **Fix:** a file of 64 hexadecimal digits counts as a token. A file with a zero byte, such as `genesis.bin`, is
  replaced only by a command that can decode it as its own output.
- **Cost:** an export does not replace a UTF-16 file, or a damaged lease.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control`.
- **Script:** `testing/system/test_command_results.py`.
