# A later end was reported as an immediate removal

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `robot set-end --until 5d` printed that the removed trust ends on every robot within 3 s.
- **Cause:** One sentence served every action that can remove trust.
- **Fix:** For an admission or an end, it says when every robot applies the change.
- **Test:** `test_report_of_a_later_end_announces_no_removed_trust` in `testing/system/test_grant_ends.py`.
