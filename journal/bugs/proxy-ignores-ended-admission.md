# The advisory limit ignored the end of an admission

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `robot admit --until` had passed, a vehicle in that zone had no limit, and was not reported. `robot explain` showed normal mode for
  one outside every zone, although it had a limit.
- **Cause:** The proxy read the zones of the grant, which include the ended ones.
- **Fix:** It uses the core's admitted zones, and a zone's end also bounds `valid_until`. It reports both cases as an agent does.
- **Test:** `testing/system/test_proxy_faults.py`.
