# A gateway that reaches fewer than three replicas gives reports to a removed key

- **Status:** fixed for contacts and join requests. Modes remain readable by design at a gateway that has reached no replica with the removal.
- **Found by:** a model that wrote none of the code.
- **Symptom:** A removed operator or withdrawn gateway key reads reports for as long as that lasts, if it began before the removal or up to
  20 s after it. Any other gateway uses keys that are up to 2.5 s old.
- **Cause:** Two replicas may lie, so their answers remove no key.
- **Fix:** [Five recent answers confirm a key](../report-access.md). One omission by a replica that listed it also ends its access to modes.
- **Test:** `testing/system/test_report_access.py`, and the tests in `crates/server/gateway/src/reader_keys.rs`.
