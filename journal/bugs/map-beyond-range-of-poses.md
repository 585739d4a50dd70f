# `set-map` accepted floors that no pose can be on

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A map of 120 m in millimetres was signed, which puts every robot in the zone at its origin. A `mapId` with a trailing space became
  a second floor, and left the old zones in force.
- **Cause:** Coordinates could reach 2,000 km, and poses only 33 km. Only `zoneId` was trimmed.
- **Fix:** Both have one limit, and `mapId` is trimmed. A map of under 33 m in millimetres still passes.
- **Test:** `policy_and_map_reach_leases_and_bad_input_changes_nothing` in `crates/qlease/tests/cli/site_settings.rs`.
