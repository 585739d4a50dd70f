# A gateway that reaches fewer than three replicas gives reports to a removed key

- **Status:** fixed, except for modes and counts at a gateway that has reached no correct replica with the removal, which is impossible to fix
- **Found by:** a model that wrote none of the code.
- **Symptom:** A removed operator or withdrawn gateway key reads reports for as long as that lasts, if it began before the gateway learned
  of the removal. Any other gateway uses keys that are up to 2.5 s old.
- **Cause:** Two replicas may lie, so their answers remove no key.
- **Fix:** [Five recent answers confirm a key](../report-access.md). One omission by a replica that has its addition also ends its access to modes, and so does the key's end.
- **Proof for the rest:** Operators must see robots' modes and counts in an outage of any length, which is when they need them. Take two histories in which the gateway
  loses every correct replica at one instant, and an operator then asks for the modes. In the first, the cluster has lost its quorum, so the key is valid and must get them. In the second,
  only the gateway's uplink has failed, and the cluster has removed the key. The gateway's inputs are equal: the key's holder sends the same bytes, and has no fresh
  credential in either history. So it answers both alike. Any timeout that refuses the second also refuses the first. Contacts, positions and join requests
  are not needed in an outage, and are refused after 2 s.
- **The window:** The proof covers a gateway that has received nothing about the removal. Without a reader, a gateway used to poll every 20 s, and so also missed a removal or an earlier end from
  the last 20 s of its uplink. Each replica now [announces such a change](../report-access.md#announcements) on its feeds, and the gateway requests that replica's list. One correct replica suffices.
  That takes one and a half round trips on an open connection. The announcement names no key and is not authenticated, so the proof extends to an uplink that fails before the answer, except for two waits that bound a faulty replica's traffic:
  after a request that an earlier announcement caused, the next waits for 1 s, or 10 ms for each key of a list of over 100, and for 20 s if it failed.
- **Test:** `testing/system/test_report_access.py`, and the tests in `crates/server/gateway/src/reader_keys.rs`.
