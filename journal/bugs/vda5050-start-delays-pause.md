# After its start, the VDA 5050 bridge pauses a retired vehicle late

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** The pause waits for other sites' retirements, at about 50 a second.
- **Cause:** The list of retired robots has no sites, so the bridge runs `robot explain` for each. [Its
  priorities](vda5050-retirement-waits-for-other-retirements.md) need a list from before the retirement.
- **Fix:** Not attempted. The bridge would need stored state, or the list a former site.
- **Test:** `test_own_robot_is_checked_first_after_a_start` in `integrations/tests/test_vda5050_retired.py`, expected to fail.
