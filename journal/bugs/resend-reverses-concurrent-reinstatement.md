# A resend reverses a concurrent reinstatement without asking

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Promise:** `decision resend` asks first if a robot has gained trust since the change was signed (`docs/cli.md`).
- **Symptom:** a reinstatement commits between the resend's check and its revocation. The robot ends revoked, and the command exited
  with 0 without a question or a note.
- **Cause:** the check and the commit are two steps, and a revocation names no version (R5).
- **Fix of the note:** after the acknowledgement, the client reads the history before the applied removal, which is final, and
  [names what it reversed](label-hides-reversed-reinstatement.md).
- **Why the question has no fix:** any check by the client precedes the commit, and a replica that holds the first attempt can commit it
  with no client running. Only a condition in the signed revocation would close the gap. A reinstatement could then make a revocation
  fail, which R5 excludes, and a client without a quorum has no version to name.
- **Unknown order:** without a preview or a recent log position, a reinstatement before the signature and a later one from a slower
  clock give the same log and the same saved files. Asking in both cases was tried, and
  [held back a revocation of 500 robots](earlier-admission-holds-saved-revocation.md). So the revocation is sent, with the note.
- **Final fix:** the argument above missed that the condition can be [a separate decision](../guarded-resend.md) of the same author.
- **Test:** `a_resend_asks_before_it_reverses_a_concurrent_reinstatement` in `crates/operator/client/tests/client/saved.rs`.
