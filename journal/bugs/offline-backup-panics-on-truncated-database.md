# One truncated database ended an offline backup

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** `backup create --data-dir` panicked on one of four directories, although the other three were intact.

**Cause and fix.** Those of [the replica's panic](replica-panics-on-truncated-database.md), since both open a directory with one function. The backup now names the directory and uses the others.

**Cost.** Nothing measurable: only the error path changes.

**Test.** `testing/system/test_recovery.py`.
