# A second publisher on a `--limit-input` topic lifts the first one's limit

- **Status:** fixed
- **Found by:** a model that wrote none of the code, as a lead.
- **Symptom:** One source published 0.5 m/s, and another 1.5 m/s on the same topic. The adapter raised its limit.
- **Cause:** Like Nav2, the adapter kept only the last message of a topic.
- **Fix:** It applies the lowest of the last message and each existing publisher's last limit. Its readers keep 16 messages instead of one.
  `--state-file` held one limit for each topic, so any message replaced it after a restart. It now also holds each publisher's limit by GUID.
- **Cost:** After a source crashes and restarts, its former limit applies until DDS notices the crash.
  The stored limit of a source that restarts with the adapter applies for 30 s, because DDS cannot tell an absent publisher from an undiscovered one.
  The file keeps its format version. One of 0.3.0 names no publishers, so the first message replaces its limit.
- **Test:** `testing/system/test_ros2_limits.py`, `ros2-restart-lifts-shared-limit.py`, and
  `test_stored_limit_lasts_until_its_publisher_replaces_it_or_is_deleted` in `integrations/tests/test_ros2_faults.py`.
