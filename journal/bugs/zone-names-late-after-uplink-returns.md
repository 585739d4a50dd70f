# Zone names came up to 16 s after the leases

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Robots that started during an uplink outage stayed at `zone_names_unavailable` after it ended.
- **Cause:** The gateway's attempts to fetch the table failed throughout the outage, and their backoff outlasted it.
- **Fix:** It asks a replica only while that replica's feed is connected, and a change of that connection ends the backoff.
- **Cost:** Nothing: it makes fewer attempts.
- **Test:** `testing/system/test_gateway_feeds.py`.
