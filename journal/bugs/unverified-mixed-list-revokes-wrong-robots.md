# Without a quorum, a list of IDs with and without digits revokes the wrong robots

- **Status:** partly fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A further section selects nothing, and `revoke` applies to [the IDs before a note](../../docs/cli.md#ids). The README advises ending a
  heading with a colon.
- **Symptom:** During an outage, the lines `atlas`, `Do not revoke:` and `amr-3` save both robots, and the resend revokes them. [An earlier
  report](comment-disables-unverified-sections.md) lists that as fixed. The lines `amr-1`, `juno (stolen)` and `amr-2` save only `amr-1`, as does
  `amr-1, atlas, amr-2`. A last line such as `see INC-42` or `Thanks, Anne-Marie` also disables the heading.
- **Cause:** `infer_from_layout` in `crates/operator/client/src/input/words.rs` skips the whole text if any word has a digit, hyphen or underscore, or
  a row ends with a number. It also skips a row such as `juno [stolen]`, which then counts as a heading.
- **Fix:** The rows above a heading such as `Do not revoke:` or `[keep]` (`EXCLUSIONS`) are inferred separately. Below an ID with a digit, a lower-case
  word before a note in brackets counts as an ID.
- **What remains:** Without the enrolled IDs, `atlas` above `Healthy:` looks like `Hello` above `Please revoke:`, so the robots below are revoked.
  `any_heading_ends_a_mixed_list` in `input/words.rs` is expected to fail. `Juno (stolen)` and a file's row `amr-1, atlas, amr-2` still start a section
  or a note, which is named.
- **Cost:** Without a quorum, a lower-case heading without a colon, such as `healthy (checked)`, counts as an ID and no longer ends the list.
- **Test:** `testing/regressions/submission/unverified-mixed-list-revokes-wrong-robots.py`.
