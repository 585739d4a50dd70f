# Neighbours beyond 256 are missing from a report that counts as complete

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `robot explain --contacts` lists each robot that named the suspect or that it named, trusted or not, and says whose
  reports have gaps. A check accepts 1,024 robots.
- **Symptom:** a suspect named 257 neighbours in each check. The list had 256, and the suspect's reports counted as covering the
  period.
- **Cause:** `open_contact` in `crates/robot/agent/src/daemon/contacts.rs` refuses the 257th before the core sees it, so `ContactLog`
  never sets `is_truncated`. The agent does not call `record_unlocated_contact`.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** `check_surroundings` and `begin_contact` record a neighbour for which no contact is left. It is reported if the report has room,
  and otherwise the report is marked as truncated, so that it counts as a gap.
- **Cost:** none.
- **Test:** `testing/system/test_contact_coverage.py`.
