# `robot revoke` exits with 0 for a robot that stays active, if it enrols during the preview

- **Status:** fixed
- **Found by** a model that wrote none of the code, in a recorded history of concurrent operators.
- **Promise:** exit code 0 means that five replicas signed that the change applied to every selected ID.
- **Symptom:** the robot's enrolment commits between the command's first two reads. The command prints `note: new-0 selects new-0`, and exits
  with 0 whatever becomes of the revocation: after a timeout with an unknown outcome, and after a rejection because the robot is in another
  site than the operator's. The robot stays active. If the revocation does apply, the JSON result has `applied_count` 0, no entry and no
  `effective_at`. No option is needed, and the preview has a quorum. Recorded histories show the same omission for `admit`, `remove-zones` and `retire`.
- **Cause:** the first read finds the ID unknown. The search for other spellings then finds the robot, and records the ID as a correction of
  itself (`client/src/plan/identification.rs`, `identify_robots`). `create_report` (`client/src/change/state.rs`) omits every entry whose ID is a
  correction's `given`, and a report without entries counts as acknowledged although its decision is not.
- **Fix:** a correction is recorded only if the IDs differ, and a report never omits an entry that is pending or was rejected for another cause
  than an unknown ID.
- **Cost:** nothing measurable; one comparison for each corrected ID.
- **Runs:** with a link that fails after the preview, 3 of 3 with the enrolment during the preview, and 0 of 2 with it before. With a responder
  of another site and no fault, 1 of 1 and 0 of 1.
- **Test:** `testing/system/test_command_results.py`.
