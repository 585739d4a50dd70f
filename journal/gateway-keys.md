# Gateway keys

## Problem

Reading the code showed that anybody who reached a replica could subscribe to any site and fetch its robots and zones, and
could list the fingerprints of the operators' keys. Such subscribers also shared the gateways' connection limits.

## Options

| Option | For | Against |
|---|---|---|
| A shared secret for each site | Small | It must be copied to hosts. Gateways do not pin replicas, so a false server would learn it. |
| A list of keys in each replica's configuration | No new state | Seven edits and restarts for each change, and no audit log |
| Certificates that an administrator signs | No state for issuing | Withdrawal needs replicated state anyway, and removing an administrator would cut off sites. |
| A key for each gateway, with its fingerprint in the registry | The private key stays on its host, and TLS already proves raw keys | New replicated state |

The last was built. The same key is the gateway's TLS server key, so a site's gateways can later authenticate each other, and
QUIC takes the same TLS configuration. Only fingerprints are stored, so the keys of 600 gateways fit one decision of under 70 kB.

## Decisions

- **The public key file names its site.** One command then registers every site. The confirmation lists each file's site.
- **Every change is permanent.** A withdrawn key never returns and closed feeds never open, so no precondition is needed.
- **A refused subscription stays.** Closing it would make a misconfigured gateway repeat a handshake every 150 ms, and the order of
  starting and registering would matter.
- **The sans-IO cores decide access,** not the transport, so the deterministic simulation runs with keys. The keys reach the attester
  before the site versions of the same commit. Otherwise a replica that catches up would send a withdrawn key the later updates.
- **Replicas report their subscriptions.** `gateway-key require` and `withdraw --superseded` use them, so that neither cuts off a
  running gateway by mistake. The first idea, "an unused key beside a used one", would have withdrawn a new key before its gateway
  restarted. Each key therefore records its log sequence.
- **A restore adds no key,** because a backup cannot show later withdrawals.

## What failed

`config validate` and `doctor` inferred an operator's file from `key_file`, which a gateway's file now has too. They test `site` first.

## Not solved

A gateway's UDP port still gives the lease of any robot whose ID is known. Closing it needs authenticated robot sessions.
