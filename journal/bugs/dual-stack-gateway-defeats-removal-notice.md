# A gateway's IPv6 record kept a revoked robot at full speed until its lease expired

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With a name that has both an IPv4 and an IPv6 address, the robot's lease never ended early. P3 held.
- **Cause:** Each address counted as a gateway, and a robot gives up its lease only when every gateway reports its removal
  (R12).
- **Fix:** If a name has equally many addresses of both IP versions, the agent uses only one version while that has a
  session, and both otherwise.
- **Cost:** A name whose IPv4 and IPv6 addresses are different hosts now uses one of them at a time. Publish such hosts under
  separate names.
- **Test:** `testing/system/test_gateway_changes.py` and
  `dual_stack_name_uses_one_ip_version_while_that_has_a_session`.
