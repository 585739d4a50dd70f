# A retired vehicle was paused 74 s late after another site's bulk retirement

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** The pause came after 74 s instead of 1 s. By reading, one failing command also discarded every result of a
  poll.
- **Cause:** Each poll ran `robot explain` for every new retirement in turn, and returned nothing until all had succeeded.
- **Fix:** Four threads take retirements from a priority queue: robots last seen in the bridge's site first, then the newest.
  A poll returns what is finished, and a failed check is repeated alone. After a start, all retirements are equally new, so
  one from the bridge's downtime can wait for the others, at about 50 a second.
- **Cost:** The bridge lists its site's robots once a minute, and runs up to four commands at once.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
