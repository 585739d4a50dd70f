# Commands gave an agent's next step for a proxied vehicle

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `join-token create --proxied` said to run `qlease-agent join` on each robot. For a vehicle that was not localised, `robot explain` said to check its key and its gateway.
- **Cause:** Neither text depended on the mark.
- **Fix:** Both name the proxy.
- **Test:** `testing/system/test_proxy_operations.py`.
