# A correcting decision is sent before its digest is printed

- **Status:** fixed
- **Found by:** a model that wrote none of the code, as a lead.
- **Promise:** A change first prints its digest (`docs/cli.md`).
- **Symptom:** A revocation of `AMR-1` was saved without a quorum. Its resend signed a second decision for `amr-1`, and printed that digest
  only once a replica had it. After an interruption in between, the operator could not resolve that decision.
- **Cause:** `send_change` printed only the decisions that existed before the submission.
- **Fix:** The client reports a correction as signed before it sends it, and the command prints its digest then.
- **Cost:** None in speed or format.
- **Runs:** 1 of 1, and 0 of 1 with `--control` (the exact ID).
- **Test:** `testing/system/test_saved_decisions.py`.
