# Without a quorum, a list of IDs with and without digits revokes the wrong robots

- **Status:** fixed, by [a reader that interprets no language](../id-lists.md). The rest of this file describes the former reader.
- **Found by:** a model that wrote none of the code.
- **Promise:** A further section selects nothing, and `revoke` applies to [the IDs before a note](../../docs/cli.md#ids).
- **Symptom:** During an outage, the lines `atlas`, `Do not revoke:` and `amr-3` save both robots, and the resend revokes them. [An earlier
  report](comment-disables-unverified-sections.md) lists that as fixed. The lines `amr-1`, `juno (stolen)` and `amr-2` save only `amr-1`, as does
  `amr-1, atlas, amr-2`. A last line such as `see INC-42` or `Thanks, Anne-Marie` also disables the heading.
- **Cause:** `infer_from_layout` in `crates/operator/client/src/input/words.rs` skips the whole text if any word has a digit, hyphen or underscore, or
  a row ends with a number. It also skips a row such as `juno [stolen]`, which then counts as a heading.
- **Failed attempt:** The rows above an exclusion were inferred separately, and a lower-case word before a note in brackets counted as an ID.
  It was undone after a tester's run: `Hi Sam,` above `Please exclude these robots from the fleet:` revoked no robot, and
  `spares (must not be revoked)` no longer ended a list. Without the enrolled IDs, `atlas` above `Healthy:` looks like `Hello` above `Please revoke:`.
- **Test:** `testing/system/test_id_lists.py` and `any_heading_ends_a_mixed_list` in `input/words.rs`, expected to fail.
