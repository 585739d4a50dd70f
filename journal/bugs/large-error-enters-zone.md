# A larger declared error gave full speed outside all zones

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A real agent 3 m outside its map's only zone was limited with a sigma of 3 cm, and had full speed with 1 m.
- **Cause:** The robot counted as inside if its error bound touched a zone.
- **Fix:** The pose itself must be within 5 cm of a zone, whatever its error. The robot still needs every zone that the bound touches.
- **Rejected:** Requiring zones to cover the whole bound. Zones are often drawn as lanes, and every robot near an edge would be slow.
- **Test:** `test_map_and_policy_apply_within_the_bounds_of_the_file` in `testing/system/test_detections.py`.
