# `robot waiting` misses requests at a newly published gateway

- **Status:** fixed
- **Found by** a model that wrote none of the code, by reading. The script then reproduced it.
- **Symptom:** a request that reached only a gateway that `operator.toml` lacks is not listed, and `robot approve` cannot enrol the robot.
- **Cause:** `list_waiting_robots` read the published gateways only if the site had no configured one.
- **Fix:** it uses `list_site_gateways`, as the other reports do.
- **Cost:** one read of the gateway directory, and a warning for a published gateway that the operator cannot reach.
- **Script:** `testing/system/test_agent_join.py`.
