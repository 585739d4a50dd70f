# Without a writable state directory, a restart forgets a replica's replacement

- **Status:** open
- **Found by:** a model, by reading during a related fix.
- **Symptom:** A restarted gateway or agent accepts the replaced replica's keys until it learns of the replacement again.
- **Cause:** It could not store the new trust bundle, so it starts from the configured one.
- **Fix:** None. The failure is reported. A copy in another directory [was rejected](restarted-gateway-forgets-replaced-key.md).
- **Test:** `testing/regressions/gateway/read-only-gateway-forgets-replaced-key.py`, for a gateway, expected to fail.
