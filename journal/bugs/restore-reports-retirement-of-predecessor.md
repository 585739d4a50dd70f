# A repeated restore reports a predecessor's retirement as skipped

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** An ID was retired, released and reused before the first backup. Both clusters then rotated the successor's key, and a longer
  backup revoked it. The first restore of that backup was right. The second exited with 3, and said that the backup had retired the robot.
- **Cause:** `has_released_retirement` recognized the successor only by its current key, and took any replaced key for the predecessor's.
- **Fix:** It recognizes every key that the successor has had. That does not depend on which backup or import enrolled the robot.
- **Cost:** Reading a backup takes 24 more bytes of memory for each robot, and 32 for each key rotation.
- **Test:** `a_retirement_is_not_listed_as_skipped_for_the_successor` in `crates/operator/client/tests/client/restore/repetition.rs`.
