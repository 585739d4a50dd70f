# The doctor passes a site whose published gateway address is dead

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `qlease doctor` [shows each gateway](../../docs/runbook.md#robots-are-slow) of a slow site.
- **Symptom:** After `site set-gateways --skip-check` with a wrong port, `doctor` did not mention the address that robots are given.
- **Cause:** It checked only the addresses under `[gateways]` in the operator's configuration.
- **Fix:** With a quorum, it also requests a lease at each published address that `[gateways]` lacks. No answer is a warning and not a failure,
  because the operator's host need not reach the robots' network.
- **Cost:** Two reads, and 5 s if an address does not answer. An address that only robots can reach gives a warning on every run.
- **Test:** `testing/system/test_doctor.py`
