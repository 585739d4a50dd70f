# A lift that challenges robots is reported as a slowed robot

- **Found by** a model that wrote none of the code.
- **Promise:** equipment joins with a token that has no zones, and a robot is reported as slowed only if its application limits its speed.
- **Symptom:** after two challenges that are 1 to 30 s apart, the lift's status and `robot explain` say that it is not admitted to its current
  zone, and advise `robot admit`. The gateways count it as `mode="conservative", has_grant="true"`. By that alert's rule, a lift that is used
  twice a minute therefore keeps `QleaseRobotsSlowed` firing, which hides real slowdowns.
- **Cause:** `wait_for_zone` in `crates/robot/agent/src/client/entry.rs` calls `check_surroundings` to resolve the zone's name. The agent
  records the result in `daemon/limit_causes.rs` as a planner's check in a zone that the lift's grant lacks.
- **Proposed fix:** resolve the name from the client's copy, and ask for an unknown name with a request that records no cause.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/regressions/clients/lift-reported-as-slowed.py`.
- Status: open
