# After a restore, the VDA 5050 bridge no longer pauses released or moved vehicles

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** A vehicle [stays paused](../../docs/integrations.md#vda-5050) after `robot release`, and after a move while it is revoked.
- **Symptom:** One robot of north was retired and released, and another revoked and moved to south. After a restore of a complete backup, north's
  bridge sent `startPause` to neither. With the old cluster, it paused both.
- **Cause:** The bridge finds both in the audit log. A release clears the ID's removals in `crates/operator/client/src/archive/removals.rs`, so
  `inventory/restore/removal_plan.rs` writes nothing for it. `inventory/restore/plan.rs` enrols the moved robot only in its last site.
- **Fix:** Not attempted.
- **Test:** `testing/system/test_recovery.py`.
