# A sibling cluster's backup leaves a robot in a removed zone

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Promise:** A restore revokes a robot that was enrolled before the first restore, with a
  zone that the backup does not grant.
- **Symptom:** Cluster A admitted a robot to a zone and removed it again. B was recovered from all of that. C was recovered from an earlier
  backup, and ran `robot import --update` with an export from before the removal. Restoring B's backup into C exited with 0, and left the
  robot active in that zone. It only warned that the robot differs. Before 16de32b2, it revoked the robot.
- **Cause:** `find_enrolment_conflict` compares only the zones of `restored_grant` with the backup's whole grant. Any other zone needs a
  removal in the backup's log, and B's log has only the resulting enrolment.
- **Fix:** The whole grant is compared again at the first restore of each source, unless the cluster has restored every backup that the source did.
- **Cost:** That restore also [revokes a robot that was rightly admitted](successor-backup-repeats-removals.md), and says so.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
