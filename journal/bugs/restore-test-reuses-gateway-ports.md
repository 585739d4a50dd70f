# A test failed when its second cluster reused the first one's ports

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `agent_follows_routine_changes_without_a_restart` timed out once, while waiting for the restored cluster's gateways at the end of the agent's list.
- **Cause:** Each cluster takes one of 96 blocks of ports. With the same block, the agent already listed those addresses, in another order.
- **Fix:** The test holds the old gateways' ports. Its assertions are unchanged.
- **Test:** That test, with a constant seed in `reserve_ports`, fails without the fix and passes with it.
