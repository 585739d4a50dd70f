# `--out` overwrote private keys and replaced symbolic links

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** `robot export --out operator.key` exited with 0 and destroyed the key. Given a link, it replaced the link.

**Cause.** Every command renamed a temporary file over whatever the user named. `lease fetch`, `--propose`,
`cluster export-bundle`, `backup create`, `audit export` and the restore's list of unconfirmed robots did the same.

**Fix.** All of them resolve the name through `config/src/output.rs`. It follows links, refuses devices and descriptors, and
reads an existing file first. Keys, tokens and configurations are never replaced; a trust bundle or an archive is replaced only
by its own kind, and a bundle never by an older epoch. Refusing every existing file was rejected, because nightly exports
and backups reuse a name. Judging by mode 0600 was rejected, because a strict umask gives every export that mode.

**Cost.** An existing output must be readable, and up to 4 MiB of it are read.

**Tests.** `testing/system/test_command_results.py`, and the `output_` tests in `config/tests/files.rs`.
