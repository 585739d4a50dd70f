# A refused backup was reported as a missing quorum

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With a key of limited sites, `backup report` and a backup of the state waited 10 s, and exited with 5 instead of 3.
- **Cause:** Those two requests did not count rejections.
- **Fix:** They use the reads' collector of rejections.
- **Test:** `test_refused_backup_is_not_reported_as_a_missing_quorum` in `testing/system/test_operator_limits.py`.
