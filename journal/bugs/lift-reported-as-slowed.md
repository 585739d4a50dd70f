# A lift was reported as a slowed robot

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After a few challenges, `robot explain` said that a lift without zones was limited.
- **Cause:** Each challenge resolved its zone through `check_surroundings`, which the agent recorded as `zone_not_admitted`.
- **Fix:** A challenge makes that call only for a name that the library lacks.
- **Cost:** Nothing: one request fewer.
- **Test:** `testing/system/test_library.py`.
