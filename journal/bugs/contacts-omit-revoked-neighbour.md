# A suspect's contact leaves the list once it is revoked or moved

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot that named the suspect or that it named, trusted or not, and says whose
  reports have gaps.
- **Symptom:** the list had three robots that only the suspect had named. After one was revoked and one moved to south, it had only the
  third. Of six neighbours with running agents, five left the list when all were revoked.
- **Cause:** reports hold hashes. `list_witnesses` in `crates/server/gateway/src/contact_history.rs` matches the suspect's only against
  robots that have a grant in the site or have reported to that gateway, and drops the others. Each robot reports to only one gateway,
  which need not be the suspect's.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** a second query, `ListContactHashes`, returns the suspect's hashes. The client matches them against the robots of all sites'
  gateways, and the rest against the registry. It warns of hashes that match no robot, and of a gateway that does not answer the query.
- **Cost:** one more connection to each gateway, and 16 bytes or more for each sensed robot. If the suspect named a retired or unknown ID,
  the command reads the whole registry.
- **Test:** `testing/system/test_contact_coverage.py`.
