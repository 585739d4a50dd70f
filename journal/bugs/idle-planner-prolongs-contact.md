# A contact's end is up to 60 s late after its planner stops calling

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** The times of `robot explain --contacts` are accurate to 30 s (`docs/exposure.md`).
- **Symptom:** A suspect that the planner's last call named was listed for a second report interval.
- **Cause:** Without calls, the agent authenticates a neighbour for another 30 s, and reported it for as long.
- **Fix:** Reports omit a contact 2 s after the last call that names it, as they do if calls continue. Its authentication and the
  contacts of `begin_contact` are unchanged.
- **Cost:** None.
- **Test:** `testing/system/test_contact_coverage.py`.
