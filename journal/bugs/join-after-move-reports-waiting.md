# `join` says that a moved robot waits for an operator

- **Status:** fixed
- **Found by** a model that wrote none of the code, by reading. The script then reproduced it.
- **Symptom:** an enrolled robot that was moved to another site repeats `join`, which reports the state `waiting`.
- **Cause:** `send_join_request` asked only the token's site, which no longer has the robot's grant.
- **Fix:** it also looks the robot up in the current site, which `sites.toml` names.
- **Cost:** one more lookup, on moved robots only.
- **Script:** `testing/system/test_agent_join.py`.
