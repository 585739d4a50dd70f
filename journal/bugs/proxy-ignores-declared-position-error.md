# The proxy vouched for a position that its vehicle doubted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A vehicle with a `deviationRange` of 2 m was trusted with a sigma of 3 cm. A `localizationScore` of 0, and MassRobotics' error "Robot Lost", were not read either.
  An absent `omega` counted as 0, which gives a wrong velocity for a centre with an offset.
- **Cause:** Only the Boolean flag and the configured sigma were used.
- **Fix:** The range raises the sigma, the score and the error mean "not localised", and an offset needs `omega`.
- **Test:** `testing/system/test_proxy_faults.py` and `crates/proxy/vehicle/tests/vehicle/positions.rs`.
