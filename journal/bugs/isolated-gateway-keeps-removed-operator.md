# A gateway that reaches fewer than three replicas gives reports to a removed key

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** A removed operator or withdrawn gateway key reads reports for as long as that lasts, if it began before the removal or up to
  20 s after it. Any other gateway uses keys that are up to 2.5 s old.
- **Cause:** Two replicas may lie, so their answers remove no key.
- **Fix:** None. The gateway [could only refuse all operators](removed-operator-reads-reports.md) in an outage.
- **Test:** `removed_key_is_not_accepted_after_an_hour_with_two_replicas` in `crates/server/gateway/src/runtime/operator_keys.rs`, expected
  to fail. So is `removed_key_is_not_accepted_without_a_fetch_after_2000_ms`, for the 2.5 s.
