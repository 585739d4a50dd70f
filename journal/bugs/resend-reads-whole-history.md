# A resend reads a robot's whole history

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After eight label changes of 2,000 robots, the resend of one revocation received 3.8 MB instead of 0.5. With over 32 saved changes, the others waited for that.
- **Cause:** The fix of [a hidden reinstatement](label-hides-reversed-reinstatement.md) searched without a limit if the revocation had no log position.
- **Fix:** The search ends after three entries that were signed before the revocation, and the report says that older ones were not read.
- **Cost:** That note appears also if the older entries have no reinstatement.
- **Test:** `testing/regressions/submission/resend-reads-whole-history.py`.
