# A resend forgot a move whose first step committed late

- **Status:** fixed
- **Found by:** the [promise check across cells](../promise-check-cells.md), seed 5.
- **Symptom:** A move's client was killed while the target had an emptied disk beside two Byzantine replicas. `decision resend` said that nothing was pending.
  The robot then became `incoming` there, each further move was refused, and only `resend --moves` finished it. No trust was wrong.
- **Cause:** A resend deleted the file that names the key's moves if it found none of them under way. Replicas still held the `Receive`.
- **Fix:** The file also names the decisions, and stays until all have committed, or for a day. A resend before that commit still finds nothing to do.
  Sending the `Receive` again would avoid that, but would also start a move that was reported as not sent.
- **Test:** `resend_finishes_a_move_whose_first_step_commits_after_an_earlier_resend` in the client's tests.
