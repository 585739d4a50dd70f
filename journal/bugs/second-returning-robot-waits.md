# After a gateway's restart, a robot that missed a key rotation can wait 10 s for its lease

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** An agent starts from a trust bundle of any epoch, and restarting a gateway is safe. `testing/links/check.py`
  allows such an agent 5 s.
- **Symptom:** A gateway restarts in epoch 2. A robot of epoch 1 gets its lease after 0.1 s, and one of epoch 0 that starts next after 10 s.
  In 0.3.0 both needed 0.1 s.
- **Cause:** Since b45a1f49 a gateway starts from its stored bundle, so every restart discards the earlier epoch changes.
  `fetch_requested_changes` in `crates/server/gateway/src/runtime/epoch_history.rs` sleeps for 10 s after each fetch, even a successful one.
- **Fix:** A fetch that adds an earlier epoch is followed by a pause of three times its duration, up to 10 s.
- **Cost:** Requests for ever earlier epochs can use a quarter of a fast uplink, until the history is complete.
- **Test:** `testing/system/test_gateway_epochs.py`.
