# A quick restart of an agent loses a contact without a gap

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** An agent that sensed a robot and restarted within about 1 s of its last report lost that contact, and still counted as covering the period.
- **Cause:** Intervals that are up to 2 s apart are joined, to allow for transmission delay. The lost interval was shorter.
- **Fix:** The first report of a process does not cover its first 3 s. It still has their contacts.
- **Test:** `test_quick_restart_of_an_agent_is_a_gap` in `testing/system/test_contact_lists.py`.
