# New directories were not durable

- **Status:** fixed

Found by a model that wrote none of the code, by reading and with `strace`.

**Symptom.** `keygen --out-dir keys/admin` synced neither `keys` nor its parent, so a power loss could drop a new key. The
first saved revocation and a robot's key had the same gap.

**Cause.** Three places created directories. Two synced no parent, and the replica's synced only the innermost.

**Fix.** All three use `create_directory`, which syncs the parent of each directory that it creates.

**Cost.** One `fsync` for each new directory.

**Test.** `testing/system/test_replica_disks.py` checks the system calls. No real power loss was run.
