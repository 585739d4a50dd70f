# `robot explain` ignores a fresh report if one host of a gateway name is down

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain` names the cause and the next step.
- **Symptom:** one of the two addresses of a name had no gateway. The command had a fresh report of `zone_not_admitted` from the other,
  but its only finding was "No gateway of the site gives this client reports".
- **Cause:** `fetch_site_status` keeps one error for each name. `explain_report` in `crates/operator/client/src/explain.rs` takes an
  error of every name to mean that no gateway answered, before it looks for a report.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** the command looks for a report first, and describes the gateways' errors only if it has none.
- **Cost:** none.
- **Test:** `testing/system/test_gateway_changes.py`.
