# A backup without a quorum reports an unknown outcome

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `backup create` exited with 4, "outcome of decision X is unknown", instead of 5, in 2 of 8 runs that lost the quorum.
- **Cause:** the export fetches the last decision's receipts like a submission, and passed on its timeout error.
- **Fix:** the export reports that timeout as a missing quorum.
- **Cost:** none.
- **Test:** `an_export_without_receipts_reports_no_quorum` in `crates/operator/client/tests/client/archive.rs`.
