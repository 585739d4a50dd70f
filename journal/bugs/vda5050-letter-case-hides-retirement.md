# The VDA 5050 bridge never pauses a retired vehicle whose labels differ from another's only in letter case

- **Found by** a model that wrote none of the code.
- **Promise:** the bridge pauses revoked and retired robots.
- **Symptom:** a site has the serial numbers `A17` and `a17`, which are different MQTT topics. `A17` is retired, and gets no `startPause`.
- **Cause:** `_check_retirement` in `integrations/vda5050/qlease_vda5050/retired.py` takes any result of `robot list --label` for a new enrolment
  of the vehicle. That filter ignores letter case (`is_subset_ignoring_case` in `crates/protocol/registry/src/query.rs`). Restricting the query
  to active robots of the bridge's site does not help.
- **Proposed fix:** count a result only if `parse_vehicle` of its labels equals the vehicle.
- **Runs:** 2 of 2 with the trigger, 0 of 1 with `--control`.
- **Script:** `testing/regressions/clients/vda5050-letter-case-hides-retirement.py`.
- Status: open
