# A stall of one source on a shared `--limit-input` lifts its limit

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `speed_limit` is the lowest of all limits (`docs/integrations.md`).
- **Symptom:** One source published 0.5 m/s without latching, and another then 1.5 m/s. After a pause of the first for 13 s, the limit was
  1.5 m/s, also 15 s after it had resumed.
- **Cause:** `_update_limit` in `integrations/ros2/qlease_ros2/outputs.py` deletes a publisher's limit when its DDS lease expires, and does
  not restore it when the same GUID matches again.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (a topic for each source).
- **Fix:** The adapter remembers the limits of up to 256 unmatched publishers by GUID, and applies one again when its publisher matches.
  Until then a stalled publisher counts as exited, because DDS reports both alike. A source with its own topic, as the manual requires, keeps its limit throughout.
- **Cost:** None.
- **Test:** `testing/system/test_ros2_limits.py`.
- **Replacement:** The adapter no longer stores limits; see [ros2-inputs](../ros2-inputs.md) and `testing/system/test_ros2_limits.py`.
