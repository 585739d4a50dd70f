# Host name resolution

## Problem

The agent resolved each gateway once and kept the first address. With a changed record, a name that resolved late, or a
first address that was down, a robot stayed slow until its agent restarted. Servers resolved at every connection attempt,
without a timeout or a cache, so no link could reconnect during a DNS outage.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| `tokio::net::lookup_host` under a timeout | The lookup continues on the blocking pool. Stalled lookups accumulate, and the runtime waits for them at exit. |
| A DNS client library | Gives TTLs and cancellation, but bypasses NSS modules such as mDNS, and enlarges the agent. |
| `getaddrinfo` on detached threads, with a cache for the process | Chosen. At most four lookups of one name run at once, so a new one can overtake one that lost its query. |

`getaddrinfo` reports no TTL. A fixed 2 s refresh of two names would cost about 4 frames per robot-second, a quarter of a
robot's traffic; 30 s costs 0.27. But a robot has only about 750 ms between its scheduled renewal and the end of its lease.
So the agent refreshes every 30 s, and at once when a renewal has taken 300 ms.

A gateway's state (cookie, round trip, download, report key) follows its address when the list changes. Restarting
the transfers would be simpler, but a name whose answers rotate would then interrupt every slow download.

TCP attempts to the addresses of one name overlap, but TLS handshakes do not: a replica would see two authenticated
connections of one peer.
