# A suspect's contact leaves the list once it is revoked or moved

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot that named the suspect or that it named, trusted or not, and says whose
  reports have gaps (OP31).
- **Symptom:** the list had three robots that only the suspect had named. After one was revoked and one moved to south, it had only the
  third. Of six neighbours with running agents, five left the list when all were revoked.
- **Cause:** reports hold hashes. `list_witnesses` in `crates/server/gateway/src/contact_history.rs` matches the suspect's only against
  robots that have a grant in the site or have reported to that gateway, and drops the others. Each robot reports to only one gateway,
  which need not be the suspect's.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Test:** `testing/regressions/clients/contacts-omit-revoked-neighbour.py`, expected to fail.
