# A suggestion in the console did not select its robot

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Under a pasted heading `Revoke:`, "Use north-0122" reported the replacement, and the robot was not selected.
  `please revoke A, B and C` selected nothing, and offered no way forward.
- **Cause:** A correction pastes the preview's items again, one a line. The heading then followed the first IDs, and started
  a further section. Suggestions for a sentence were computed by edit distance.
- **Fix:** Unless every item ends in a digit, the correction is sent as a JSON array, whose items are not interpreted. A
  reported row suggests the enrolled IDs that it mentions, and one button selects them all. The sentence itself still selects
  nothing, because `do not revoke A` has the same form.
- **Cost:** "Edit the selection" shows JSON more often.
- **Test:** `crates/operator/console/web-tests/paste.test.js`.
