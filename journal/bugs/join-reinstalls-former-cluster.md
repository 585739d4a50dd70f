# A repeated `join` undoes a recovery on the robot

- **Status:** fixed
- **Found by** a model that wrote none of the code, by reading. The script then reproduced it.
- **Symptom:** a start script repeats `join` with an unexpired token from before a recovery. The robot trusts the lost cluster again, and gets no lease.
- **Cause:** `join` always installed the token's trust bundle if the robot's was of another cluster. Cluster IDs have no order.
- **Fix:** `join` records each token's public ID as an empty file in the state directory. A recorded token never replaces another cluster's
  bundle: the command changes nothing, warns, and succeeds if the earlier join was complete.
- **Cost:** a return to a former cluster needs a new token. A token that only version 0.3.0 has used is not recorded.
- **Script:** `testing/system/test_agent_join.py`.
