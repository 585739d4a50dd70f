# Switched-off robots used up all key exchanges

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With 64 absent robots listed as approaching, a new neighbour stayed untrusted.
- **Cause:** Retries and first attempts share one budget, which was spent in the order of the table's slots.
- **Fix:** Near robots go first, then those with fewer attempts, then the longest overdue. The order holds across gateways.
- **Cost:** A sort of the neighbours for each batch. The budget and the format are unchanged.
- **Test:** `testing/system/test_agent_network.py`, and
  `many_absent_peers_starve_neither_a_new_nor_a_returning_one`.
