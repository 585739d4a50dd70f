# The shared console got no refresh token from some providers

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With a provider that needs the scope `offline_access`, each session ended with its identity token, after a few minutes.

**Cause.** The scope was missing from `oauth2-proxy.cfg`.

**Fix.** It is requested. The mock provider now withholds the refresh token without it.

**Cost.** The provider must allow the scope for the client.

**Test.** `shared.test.js` in the console's `web-tests`, "an open page renews its identity token".
