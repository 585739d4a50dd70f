# A step of a vehicle's clock hid an equal delay

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A trusted vehicle began to deliver its positions 2 s late, and stepped its clock 2 s forward. An agent kept trusting the old positions.
- **Cause:** The bound on the clock's offset outlived any silence under 5 s, and narrow intervals cause no new `stateRequest` for minutes.
- **Fix:** A forward step shows as a gap between timestamps. One that exceeds the usual gap by 300 ms discards the bound. A smaller step remains an assumption.
- **Test:** `testing/system/test_proxy_faults.py` and `crates/proxy/vehicle/tests/vehicle/positions.rs`.
