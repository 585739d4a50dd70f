# The console answered 200 for a revocation that it never sent

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** a repeated `submit` gave 200 in the state `needs_confirmation`, while the robot stayed active.
- **Cause:** a wildcard arm mapped every unlisted state to 200.
- **Fix:** the match is exhaustive, and only `acknowledged` and `effective` give 200. Two related faults are fixed too. If a removal was applied
  after `submit` failed, the next `submit` checks that it is still in force. Checking on every repetition was tried first, and broke
  idempotence: a 200 could turn into a 409. An operation that needs confirmation follows its file, so
  it ends when a command confirms or discards it.
- **Cost:** that check needs a quorum.
- **Test:** `testing/system/test_console_submission.py`, and `outcomes.test.js` and `resend.test.js`
  in the console's `web-tests`.
