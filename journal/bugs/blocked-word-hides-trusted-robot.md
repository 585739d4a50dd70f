# Blocking a word reported success for a robot that stayed trusted

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `revoke --block-unknown` blocked `n-1..n-4` and `n-3...` with exit code 0, and the robots stayed active. After a submission without a
  quorum, the resend also blocked the database keys of `--column ID` and the `not` of `n-2 not n-3`, with exit code 0.
- **Cause:** Any valid ID with a digit was blocked. A resend plans again from the signed IDs, without the text whose checks needed a quorum.
- **Fix:** A word that contains an active robot's ID is named and not blocked. A column that no quorum has checked blocks nothing, and a resend
  blocks no word without a digit beside robots. All three exit with 3.
- **Test:** `crates/operator/client/tests/client/id_lists` and `testing/system/test_id_lists.py`.
