# A long round trip counts as an overload, and slows robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Every admitted robot stays trusted by its neighbours.
- **Symptom:** Four robots had a radio with a round trip of 300 ms, and no loss or capacity limit. They were slowed with `no_key_proof` for
  up to a quarter of the time. After 6 s of that, they were still slowed at 120 ms, for up to 6%. Before a3adc32b, none was.
- **Cause:** `OverloadState` judged only by round trips, and needed one of at most 100 ms to end. Meanwhile a refresh waited up to 1.5 s for its
  batch, longer during a renewal, and up to 1.5 s in the gateway. A key proof lasts 3 s. Gateways of 0.3.0 wait at most 0.5 s, and
  no robot was slowed with them.
- **Fix:** The overload state is removed. No release had it.
- **Cost:** [An overloaded radio](radio-overload-ends-leases.md) leaves robots without a lease for half of the time again, instead of a quarter.
- **Test:** `testing/system/test_gateway_changes.py`.
