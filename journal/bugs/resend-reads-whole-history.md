# A resend reads a robot's whole history

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After eight label changes of 2,000 robots, the resend of one revocation received 3.8 MB instead of 0.5. With over 32 saved changes, the others waited for that.
- **Cause:** The fix of [a hidden reinstatement](label-hides-reversed-reinstatement.md) searched without a limit if the revocation had no log position.
- **Fix:** The search ends after three entries that were signed before the revocation, and the report says that older ones were not read.
- **Revised:** Removals did not count towards the three. After eight zone removals of 2,000 robots a resend received 6.0 MB, and after
  eight revocations 8.6 MB, against 3.0 and 5.8 MB with 0.3.0. A removal now counts if its decision has 100 changes or more. The check
  before the send still reads them all, as in 0.3.0, because a limit there could skip its question.
- **Cost:** That note appears also if the older entries have no reinstatement.
- **Test:** `testing/system/test_saved_decisions.py`, and `the_search_for_a_reversed_entry_ends_after_three_bulk_removals`
  in `crates/operator/client/tests/client/saved.rs`.
