# The proxy trusted every MassRobotics clock

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Positions that were 2 s old were vouched for if the vehicle's clock was 2 s ahead.
- **Cause:** That standard has no request, so the proxy assumed an error of 20 ms that nobody had declared.
- **Fix:** It vouches only for a type with `clock_error_ms`, and otherwise gives the reason `clock_undeclared`.
- **Test:** `testing/system/test_proxy_faults.py` and `crates/proxy/vehicle/tests/vehicle/positions.rs`.
