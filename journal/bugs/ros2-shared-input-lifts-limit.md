# A second publisher on a `--limit-input` topic lifts the first one's limit

- **Status:** fixed, and open across the adapter's restart
- **Found by:** a model that wrote none of the code, as a lead.
- **Symptom:** One source published 0.5 m/s, and another 1.5 m/s on the same topic. The adapter raised its limit.
- **Cause:** Like Nav2, the adapter kept only the last message of a topic.
- **Fix:** It applies the lowest of the last message and each existing publisher's last limit. Its readers keep 16 messages instead of one.
- **Cost:** After a source crashes and restarts, its former limit applies until DDS notices the crash.
- **Still open:** `--state-file` holds one limit for each topic, so after the adapter's restart any publisher's message replaces it.
  A fix would store each publisher's GUID, and was not attempted.
- **Test:** `testing/regressions/clients/ros2-shared-input-lifts-limit.py`. `ros2-restart-lifts-shared-limit.py` is expected to fail.
