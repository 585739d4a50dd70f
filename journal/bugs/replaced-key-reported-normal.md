# A robot stayed "normal" after its key was replaced

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** After `qlease robot rotate-key`, the console showed "Normal" and "No known problem" for about 32 s, while the robot was slowed.

**Cause.** The old key loses its session, so the robot cannot report its slowdown. The gateways served its last report until that was stale.

**Fix.** A gateway omits a report whose key is no longer the granted one. The console, `robot explain` and the metrics then call the robot
silent, and the explanation asks whether it runs with the enrolled key.

**Cost.** One grant lookup for each session and site version, which a renewal would otherwise make.

**Test.** `session_survives_revocation_but_not_key_rotation` in the gateway's `tests/core/sessions.rs`, and `reports.test.js` in the
console's `web-tests`, "a robot whose key was replaced is not normal".
