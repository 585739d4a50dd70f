# A new gateway list made robots distrust each other

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After all addresses were replaced, every robot got `no_key_proof` for up to 18 s, although both gateways ran.
- **Cause:** A robot left the old gateway as soon as the new one answered, while its neighbours learn a directory up to 30 s
  later.
- **Fix:** Replaced gateways stay in use for at least 65 s. A robot that was off throughout, and starts while the old gateway
  still runs, meets its neighbours only after its first lookup, within 15 s.
- **Cost:** For that time, a robot sends keep-alives to the old addresses, and gives up its own lease early only if they
  report its removal too.
- **Test:** `testing/system/test_gateway_changes.py`, extended to 130 s so that it covers the end of
  the overlap.
