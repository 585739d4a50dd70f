# A gateway's restart loses its contact reports

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** `robot explain --contacts` no longer lists a contact, although a restart should be safe. It says that the reports do not cover the period.
- **Cause:** The reports are only in the memory of the gateway that acknowledged them.
- **Fix:** Not attempted. It needs a new stored format of up to 508 MiB for 10,000 robots, whose times survive a reboot.
- **Test:** `testing/regressions/reports/gateway-restart-loses-contacts.py`, expected to fail.
