# After its start, the VDA 5050 bridge pauses a retired vehicle late

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** The pause waits for other sites' retirements, at about 50 a second.
- **Cause:** The list of retired robots has no sites, so the bridge runs `robot explain` for each. [Its
  priorities](vda5050-retirement-waits-for-other-retirements.md) need a list from before the retirement.
- **Fix:** With over four retirements of unknown site, the bridge runs the hidden `qlease robot former-sites`. It follows all histories
  on one set of connections with shared reads of the log, newest first. The bridge explains only its own site's robots, or all if the command
  fails. Behind 3,000 retirements of another site, a vehicle was found 1.0 and 1.6 s after the start, instead of over 60 s.
- **Cost:** A start reads the lists of retired and revoked robots, which cover all sites, twice. The site's own retirements
  still take about 20 ms each, but the newest, which no earlier bridge has paused, come first.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
