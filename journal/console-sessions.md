# Sessions of a shared console

Two faults had one cause: nothing kept state for a session. A page polls in parallel, so oauth2-proxy redeemed one refresh token several
times, and a provider that rotates tokens ended the session within a minute. Caddy asked the userinfo endpoint about three times a second
and skipped its check for 10 s after each status 429, so 77 of a disabled account's 80 requests passed.

| Option | Outcome |
|---|---|
| oauth2-proxy's Redis store, which locks a session | A fourth service, and the account check stays broken. |
| No refresh | The session ends with its access token, after five minutes in Keycloak. |
| One lock in the browser for all requests | A read that waits 10 s for a quorum would delay a revocation. Scripts bypass it. |
| Serializing requests in Caddy | Each waiting request still carries the old cookie. |
| An OpenID Connect client in the console | It removes a program, but qlease then owns sign-in code, a TLS client and every provider's deviations. |
| **The console asks oauth2-proxy, once at a time for each session** | Chosen: `sessions.rs` |

The check is one request through oauth2-proxy to the userinfo endpoint. The console always sends the session's newest cookie, and gives
it to each browser request that had an older one. With a rotating provider, an open page made 3 refreshes in 100 s and kept its session.
With Auth0's rate limit, 0 of a disabled account's 80 requests passed.

A fixed 15 s cache would have been simpler, but a disabled account would then keep access for that long at every provider. So the console
checks on each request until the provider objects. Refusals are kept by person and not by cookie, because a browser can vary its cookies
and wait for a status 429.

Unix sockets replace the three loopback ports in the documented set-up. The ports remain the defaults of the files, because a socket needs
a directory that the service manager creates.
