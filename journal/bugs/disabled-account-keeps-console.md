# A disabled account keeps a shared console until its token expires

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** Requests of a signed-in person succeed after the identity provider has disabled the account.
- **Cause:** oauth2-proxy accepts a session while its identity token is valid, and the console trusts the proxy.
- **Fix:** oauth2-proxy forwards to a second listener of Caddy, which presents the session's access token to the provider's userinfo
  endpoint. Only status 401 refuses the request, so a failing provider blocks no revocation. With real Caddy, a POST passed unchanged
  when a mock provider answered 403 or 503, hung or was down.
- **Alternatives:** A short `cookie_expire` would end every session in an outage of the provider. oauth2-proxy 7.15.2 ends a session when
  its refresh is refused, which also covers providers whose userinfo endpoint accepts a disabled account. The manual recommends it, from
  its source and changelog: only 7.15.1 could be run. No real provider was run.
- **Cost:** One request to the provider for each request to the console, about two a second for an open page. After a timeout of 1 s or
  status 429 or 5xx, Caddy omits the check for 10 s. Both proxy files change, and the old pair keeps its old behaviour.
- **Test:** "a disabled account cannot read before its identity token expires" and "a failing provider blocks no revocation" in
  `crates/operator/console/web-tests/shared.test.js`.
