# A failed `init replica` could not be repeated

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** `init replica` failed on three full disks. Its repetition reported success and created nothing, so the new cluster never formed a quorum.

**Cause.** The marker that prevents a second initialization was written before the data.

**Fix.** The data comes first. A repetition that finds an unused directory of the same genesis only adds the marker. A replica that starts with data and without the marker writes it before it signs anything, so an emptied disk is still never initialized again.

**Cost.** Nothing measurable: one file check at each start.

**Tests.** `testing/system/test_replica_disks.py`, and `emptied_disk_is_never_initialized_again`.
