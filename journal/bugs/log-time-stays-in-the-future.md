# Decisions are dated in the future after all replicas' clocks were ahead

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** All clocks were a year ahead for one decision, and were then corrected. Every later decision had that same future time, so `audit list --until`
  omitted them, and `--since` listed them for every period. Join tokens, leases and `signed_at` were right.
- **Cause:** [The log time never decreases](../block-times.md#two-values), and searches use it. Such clocks break the assumption of 50 ms.
- **Fix:** A decision whose reading is over 2 s behind the log time has its own reading.
- **Test:** `test_decision_after_corrected_clocks_has_its_true_time` in `testing/system/test_log_time.py`.
