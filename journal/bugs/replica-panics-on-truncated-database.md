# A truncated database made the replica panic

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** After a kill and the loss of the last page of `state.redb`, the start ended with exit code 101 and named no remedy.

**Cause.** After a crash, redb derives its layout from the file's length, and asserts that the stored allocations fit. The header's own layout may be torn then, so it cannot be compared with the length.

**Fix.** A panic while redb opens the file becomes the usual corruption error. The panic's own message still precedes it.

**Cost.** Nothing measurable: only the error path changes.

**Tests.** `testing/system/test_replica_disks.py`, and cuts at page boundaries in `damage_to_any_page_is_reported_or_changes_no_record`.
