# A disabled account keeps a shared console until its token expires

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Symptom:** Requests of a signed-in person succeed after the identity provider has disabled the account.
- **Cause:** oauth2-proxy accepts a session while its identity token is valid, and the console trusts the proxy.
- **Fix:** Not attempted. The proxy would have to ask the provider for each request, so an outage of the provider would block revocations.
- **Test:** "expected failure: a disabled account cannot read before its identity token expires" in
  `crates/operator/console/web-tests/shared.test.js`.
