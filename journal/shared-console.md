# Shared console

A shift lead needed an SSH tunnel and a personal key that could also add trust and retire robots.

| Question | Chosen | Rejected |
|---|---|---|
| Where the person is recorded | A prefix of the signed reason, which every release displays | A new field changes the encoding and digest of all decisions. A wrapping command touches every match on commands. Both would also be only the key's statement. |
| How the console recognizes the proxy | The existing bearer token, added by the proxy | Any local user has the loopback source address. Verifying ID tokens puts an OpenID Connect client into the console. |
| Cross-site requests | `Origin` and `Sec-Fetch-Site` | `SameSite` cookies alone trust every other host of the company's domain. |
| What the role may do | Revoke and remove zones | Blocking names no site and adds permanent records. Lifting its own revocations would let a thief of the key restore a stolen robot. |

## Concurrent additions of operators

Each proposal names a configuration version, so adding one operator voided all other waiting additions. Dropping the
check for additions is unsafe: a proposal that was refused for too few approvals, and reported as final, could apply
after the threshold is lowered. So the state counts the consecutive additions, and an addition may name any version
within that run. Every other change resets the count.
