# An isolated gateway ended a key 1,000 times too late

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A gateway without its uplink still gave robots' modes to a key whose end had passed.
- **Cause:** Replicas sent the time until the end in microseconds, and the gateway read milliseconds. Only a unit test of the gateway covered that value.
- **Fix:** Replicas send milliseconds.
- **Test:** `test_isolated_gateway_refuses_a_key_at_its_end` in `testing/system/test_report_access.py`.
