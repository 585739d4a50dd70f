# A retained message of another version kept a vehicle untrusted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A vehicle of version 2 with a retained `OFFLINE` under the prefix of version 3 was never vouched for.
- **Cause:** A vehicle had one connection state for all prefixes. A last will or a MassRobotics report could likewise redirect its pause.
- **Fix:** The state is that of the prefix on which the vehicle reports. Only a state, a visualization or `ONLINE` selects the prefix of its actions.
- **Test:** `testing/system/test_proxy_faults.py`.
