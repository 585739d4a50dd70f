# A label change hides a skipped retirement

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A restore only revoked a robot that the backup had retired, and exited with 3. After a site-wide `robot label`, a repeated
  restore no longer listed the skipped retirement, and exited with 0. The robot stayed revoked.
- **Cause:** Any change of the robot by an operator counted as the decision that the warning asks for.
- **Fix:** Only a reinstatement, retirement or release ends the listing.
- **Cost:** A robot is also still listed if only some of its revocations are lifted.
- **Test:** `a_skipped_retirement_is_listed_until_the_robot_is_reinstated` in `crates/operator/client/tests/client/restore/repetition.rs`.
