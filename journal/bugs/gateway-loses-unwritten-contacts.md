# A gateway loses the contact reports that it has not written

- **Status:** fixed. It was the remainder of [the loss at every restart](gateway-restart-loses-contacts.md).
- **Found by:** the model that wrote that fix.
- **Symptom:** A restart with a full, read-only or blocked state directory loses the reports since the fault. A kill usually loses the last 0.1 s, and a
  power loss the last 5 s. `robot explain --contacts` says that the reports do not cover the period.
- **Cause:** The gateway acknowledges a report before it is on disk, and the robot then deletes it.
- **Fix:** [Every gateway gets each report](../contact-copies.md), and the robot keeps it until it is synced.
- **Test:** `testing/system/test_contact_storage.py`.
