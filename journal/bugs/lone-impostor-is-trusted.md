# A revoked robot that shows a running robot's ID is trusted

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** The observer has full speed beside the impostor, unless one check lists both robots.
- **Cause:** Every input of the agent equals that of a contact with the true robot.
- **Fix:** None is possible in software. [The fix for duplicate IDs](duplicate-id-trusted.md) has the argument.
- **Test:** `testing/regressions/clients/lone-impostor-is-trusted.py`, expected to fail.
