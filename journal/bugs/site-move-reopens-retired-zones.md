# `site move` opened retired zones again

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After a move to another cell, and after a move back, `zone list` had the site's retired zones.
- **Cause:** The preparation copied the zone names, which include retired ones, and not their state.
- **Fix:** The target still gets every zone, so that IDs stay. It then retires those that the source has retired, and opens those that the source has opened since. A zone that the target uses stays open, with a warning.
- **Test:** `test_site_keeps_its_retired_zones_in_each_cell` in `testing/system/test_cell_split.py`.
