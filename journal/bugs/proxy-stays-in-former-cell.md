# The proxy stayed in the former cell of a moved site

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After `site move`, its vehicles stayed untrusted.
- **Cause:** The former cell still answers, and knows the retired site. So the proxy kept that cell's trust bundle, and would have read no further revocation.
- **Fix:** Once the site has no member, the proxy checks whether it is retired, and then connects to the cell that has it. If `--config` has none, it logs an error and is not ready.
  Retired IDs stay in the former cell, so their vehicles [get no further pause](site-move-ends-retired-pauses.md).
- **Test:** `testing/system/test_proxy_faults.py`.
