# An empty list of IDs selected a whole site

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** The HTTP API revoked all 20 robots of a site for `{"ids": [], "site": "north"}`.
- **Cause:** An empty condition and an absent one deserialized to the same value. So did `zones`, `labels`, `search` and
  `revoked_by`.
- **Fix:** Deserialization rejects each of them when empty, as the command line does. The console's pages omit them.
- **Cost:** An API client that sends empty conditions gets status 422 until it omits them.
- **Test:** `crates/operator/client/tests/client/id_lists`;
  `crates/operator/client/tests/client/id_lists`; `web-tests/paste.test.js`.
