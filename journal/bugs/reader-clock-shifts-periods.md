# A wrong clock of the reader shifts contact lists and audit searches

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With the operator's clock 10 minutes fast, `audit list --since 5m` was empty, a contact list omitted a retired witness, and one for explicit
  times omitted a contact. With a slow clock, a period of the last minutes was refused. Contacts were dated 10 minutes wrong.
- **Cause:** [The replicas' clocks date the log](../block-times.md) and gateways count in ages, but the client converted between the two by its own clock.
- **Fix:** The client reads the median of a quorum's clocks, and uses it if its own differs by over 1 s. That costs one round trip.
- **Test:** `test_wrong_clock_of_the_reader_shifts_no_period` in `testing/system/test_log_time.py`.
