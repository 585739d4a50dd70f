# A list of contacts silently omits the site that the suspect has left

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a robot is listed if its planner named the suspect, and the answer says what it does not cover
  (`docs/exposure.md`).
- **Symptom:** a robot in `north` named the suspect, which then moved to `south`. The contact was listed. After 12 label
  changes of 3,000 robots, the same query listed none. So did an operator whose `[gateways]` has only `south`. No
  warning named `north`.
- **Cause:** `find_exposure` in `crates/operator/client/src/exposure.rs` asks other sites only if `Explanation::history`
  shows a move. That history ends after 200 events or 8 MiB of log (`crates/protocol/registry/src/query/answer.rs`), and
  is empty if its read fails. The warning about missing gateways covers only the present site.
- **Fix:** every site is asked whatever the history holds, and a warning names each site without configured gateways.
- **Cost:** one more read, for the list of sites.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (one label change, and both sites configured).
- **Test:** `testing/system/test_contact_lists.py`.
