# `remove-zones` succeeded for a robot that had moved

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** by reading: if a move committed between the preview and the removal, the command exited with 0, although the robot
  had a zone of that name in its new site.
- **Cause:** the entry names the old site, and applies without effect elsewhere.
- **Fix:** if the receipt's version shows an entry after the preview, the client reads the robot, and names it as not applied if it was
  moved before the removal and holds such a zone. Rejecting the entry in the replicas would need a new rules version, and would stop it from increasing the
  version (R5).
- **Cost:** one read after a concurrent change, and the robot's history after a move.
- **Test:** `a_zone_removal_that_follows_a_move_…` in `crates/operator/client/tests/client/saved.rs`.
- **Checker:** `testing/audit` required success for every applied entry. It now requires this failure where its model shows it, and forbids it
  elsewhere.
