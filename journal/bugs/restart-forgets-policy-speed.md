# A restart without a lease forgot the policy's conservative speed

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Under a policy of 0.1 m/s, an agent that restarted while revoked or cut off gave 0.3 m/s.
- **Cause:** Only the lease held the policy.
- **Fix:** The agent stores the policy's speed when it changes. Until the next lease, that can only lower the speed of the robot's file.
- **Test:** `test_policy_speed_outlasts_a_restart_without_a_lease_only_if_it_is_lower` in `testing/system/test_detections.py`.
