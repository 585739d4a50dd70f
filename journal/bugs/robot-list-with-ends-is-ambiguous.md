# `--ids-from` refuses the output of `robot list` if a robot has an end

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** The output of `robot list --ends-by 7d`, or any with a proxied vehicle, was ambiguous, so a script's revocation signed nothing and exited with 3.
- **Cause:** The reader took the terms in the column `ZONES` for a note.
- **Fix:** It removes exactly the three forms that `robot list` writes, and only with a valid time. Other text there is still a note.
- **Test:** `test_own_output_with_end_times_selects_its_robots` in `testing/system/test_id_lists.py`.
