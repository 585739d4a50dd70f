# A limited key could not revoke from its own `robot list` output

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A row with the status `unreadable` made the list ambiguous, so it selected no robot. With cells, `revoke --block-unknown` called such a robot not enrolled.
- **Cause:** The readers of lists knew only the statuses that input can have, and the check of blocks took a record without an enrolment for an unknown ID.
- **Fix:** Both know the status.
- **Test:** `test_robots_of_another_site_look_alike_to_a_limited_key` in `testing/system/test_operator_limits.py`.
