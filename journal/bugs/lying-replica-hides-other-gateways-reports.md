# One lying replica keeps a gateway from counting the robots of the site's other gateways

- **Status:** fixed
- **Found by:** a model's review of the changes before 0.5.0. No release had it.
- **Symptom:** While one replica answers with an empty list of gateway keys, `qlease_gateway_robots` counts the robots that report to another gateway as unknown. Trust is not affected.
- **Cause:** A gateway polled the others only while some key was *known*. Since [one replica's omission ends that](isolated-gateway-keeps-removed-operator.md), none was, although six replicas confirmed the keys.
- **Fix:** It polls them once a quorum has listed any key.
- **Test:** `one_lying_replica_does_not_hide_that_keys_are_registered` in `crates/server/gateway/src/reader_keys.rs`. The effect on the metric follows from the code.
