# A site's move to another cell ends the pauses of its retired vehicles

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `site move`, a retired vehicle that resumes gets no further `startPause`. It stays untrusted, and `robot approve` refuses its ID.
- **Cause:** The proxy follows only the site's present cell. Robots that had left the site, by retirement or while revoked, stay in the former one.
- **Workaround:** In the new cell, enrol a robot with the vehicle's two labels and any key hash, and retire it. The proxy then pauses the vehicle again.
- **Possible fix:** Follow each former cell too, or copy those robots with the site. A former cell also lists robots that moved while revoked and were reinstated since, and
  the proxy never lifts a pause, so a merge must first have the present cell's whole list. Keeping the old list in memory would not outlast a restart.
- **Test:** `test_retired_vehicle_stays_paused_after_a_site_move` in `testing/system/test_proxy_operations.py`, expected to fail.
