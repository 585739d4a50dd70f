# The console's API acknowledges a change whose content is empty or misspelt

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Status 200 of `submit` means that the change was applied. The API rejects an empty condition or an unknown field
  elsewhere in the same request.
- **Symptom:** `{"action": "remove_zones", "zones": []}` and `{"action": "update_labels", "label": {"firmware": "2.1"}}` both give 200
  and change nothing; only `unchanged_ids` shows that. `{"action": "revoke", "zones": ["lift"]}` ignores `zones`, and revokes a robot
  that lacks the zone.
- **Cause:** `RobotOperation` in `crates/operator/client/src/selection.rs` has no `deny_unknown_fields`, and accepts empty lists.
- **Fix:** The planner refuses an empty change for the console and the command line, and the API refuses a field that the action does not use.
- **Cost:** A program that sent such a field now gets 422.
- **Related:** A wrong method, as in `GET /api/v1/operations`, gave an error that was not JSON, which is fixed too.
- **Test:** `testing/system/test_console_submission.py`.
