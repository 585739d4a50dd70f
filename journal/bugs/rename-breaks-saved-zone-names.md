# A zone rename held back saved removals, and failed the playbooks

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `zone rename`, a saved `revoke --zone` or `remove-zones` was refused, and its robots stayed trusted. `site apply`, which each deployment and upgrade runs, failed on the former name in the deployment file.
- **Cause:** The client found a zone only by its current name.
- **Fix:** Input that can precede a rename also finds former names. Typed commands do not, because that costs a read for each site, and their author sees the error.
- **Test:** `test_saved_removals_find_a_zone_that_was_renamed_meanwhile` in `testing/system/test_cell_commands.py`, and `test_site_apply_reports_the_site_that_it_reopened` in `testing/system/test_command_results.py`.
