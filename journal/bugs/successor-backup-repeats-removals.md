# A backup of a sibling cluster undoes a reinstatement and an admission

- **Status:** obsolete with the [exact restore](../exact-restore.md)
- **Found by:** a model that wrote none of the code.
- **Symptom:** Two clusters were recovered from one backup. One reinstated a robot, admitted another to a zone, and restored a backup of its sibling, which had no new removal. Both robots were revoked.
- **Cause:** The sibling's copy of a removal has another digest, so it counted as new. And the first restore of each source compared the whole grant of every robot.
- **Fix:** A copied removal is also recognized by its request ID, which names the original. Both logs name the backups that they restored.
  If the cluster has restored each of the sibling's, or a longer one, only the sibling's own removals apply to a robot that both have from a restore.
- **Failed attempt:** Exempting every admission [left a robot in a removed zone](sibling-backup-keeps-removed-zone.md).
- **No fix is possible** if the sibling restored a longer backup. Its log has only the resulting grant, and is the same whether the first
  cluster removed the zone or never granted it. The restore then revokes and names the robot. Restoring that longer backup first avoids it.
- **Cost:** None in speed or format.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
