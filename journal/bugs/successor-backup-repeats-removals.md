# A backup of a sibling cluster undoes a reinstatement and an admission

- **Status:** fixed for reinstatements, and unavoidable for admissions
- **Found by:** a model that wrote none of the code.
- **Symptom:** Two clusters were recovered from one backup. One reinstated a robot, admitted another to a zone, and restored a backup of its sibling, which had no new removal. Both robots were revoked.
- **Cause:** The sibling's copy of a removal has another digest, so it counted as new. And the first restore of each source compared the whole grant of every robot.
- **Fix:** A copied removal is also recognized by its request ID, which names the original.  The admitted robot is still revoked and named, as the manual says.
  Exempting its new zone [left another robot in a removed one](sibling-backup-keeps-removed-zone.md): the sibling's log does not show whether
  the first cluster removed that zone or never granted it. So the finder's script now expects that revocation.
- **Cost:** None in speed or format. An operator must reinstate the admitted robot.
- **Test:** `testing/regressions/recovery/successor-backup-repeats-removals.py`.
