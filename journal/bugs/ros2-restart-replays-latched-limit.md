# A restarted ROS 2 adapter replaces its stored limit with an older latched one

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `--state-file` keeps other speed limits across a restart (`docs/integrations.md`).
- **Symptom:** One source latched 1.5 m/s. Another published 0.5 m/s on that topic and exited. The limit was 0.5 m/s before an orderly
  restart of the adapter, and 1.5 m/s after it.
- **Cause:** `receive_limits` in `integrations/ros2/qlease_ros2/outputs.py` takes the latched message, which DDS delivers again, as the topic's newest limit.
- **Runs:** 3 of 3, and 0 of 1 with `--control` (no latching).
- **Fix:** A publisher's first message after its discovery is not the newest if it repeats that publisher's known limit.
  The state file also records the publishers that have lifted their limit.
- **Cost:** A best-effort publisher must send an unchanged limit twice to replace that of an exited one.
- **Test:** `testing/system/test_ros2_limits.py`.
