# A resumed recovery ignored `qlease_confirm_robots`

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by** a model that wrote none of the code.
- **Symptom:** with the option given only on the second run, robots came back active.
- **Cause:** only the selection read the option, and a resumed run skipped the selection.
- **Fix:** the selection is repeated, and the restore checks the option again. If the new cluster already has an active robot, the run
  fails. Once given, the option holds for later runs.
- **Cost:** nothing measurable: one more read.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
