# A revocation by ID was submitted with its preview's timeout

- **Status:** fixed
- **Found by** the console's browser test of 500 concurrent revocations, before any release had the fault.
- **Symptom:** 296 of 500 ended their first attempt with an unknown outcome after 2 s. The command line ignored a longer `--timeout` in the same way.
- **Cause:** the plan over cells kept the clients of its reads, whose timeout is 2 s.
- **Fix:** the plan's parts get the fleet's own clients.
- **Test:** `test_repeated_submission_reports_no_false_success` in `testing/system/test_console_submission.py`.
