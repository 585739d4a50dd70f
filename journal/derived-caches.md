# Caches of an epoch, a version or a gateway list

Several bugs had one cause: a value was derived from an epoch, a grant version or the gateway list, and kept until an event that
need not come. These are the caches that were checked, by reading unless a bug is linked.

| Process | Cache | Finding |
|---|---|---|
| Gateway | Feed connections | [Outlasted a replacement](bugs/gateway-keeps-replaced-replica.md) |
| Gateway | Signed directory | [Kept a replaced signer](bugs/directory-keeps-replaced-signer.md) |
| Gateway | Zone table | [Rebuilt only on demand](bugs/replacement-drops-zone-names.md), with a [backoff that outlasted an outage](bugs/zone-names-late-after-uplink-returns.md) |
| Gateway | Pooled client connections | Sound: each is stored with its pinned key, which is compared at each use. |
| Gateway | Keys of the site's gateways | A replaced replica's answer stays until its successor answers. It is one of the five that a key needs, so a withdrawn key is still dropped. |
| Gateway | Operators' keys | Sound: they are fetched with the current bundle, and expire while there is a quorum. |
| Gateway | Attestations, offers and time batches | Sound: an epoch change discards them. |
| Gateway | Suspension of a feed | It passes to the successor for up to 240 s, but ends when the quorum needs that feed. |
| Gateway | A session's grant | Sound: it is stored with the site version, which is compared at each use. |
| Robot | Peers' grants | [One byte of the version was compared](bugs/admission-unseen-after-label-changes.md). [A renewal replaced only 70](bugs/zone-change-slows-site.md). |
| Robot | Pair keys | Sound: each is stored with both key hashes. |
| Robot | Bounds on true time | [The lower one never fell](bugs/clock-error-keeps-robot-distrusted.md). |
| Robot | Sessions, proofs and notices by gateway | Sound: a changed list remaps them by address. |
| Agent | Zone table | [Ended with one signer](bugs/replacement-drops-zone-names.md) |
| Agent | Gateway list | [Changed before the neighbours'](bugs/gateway-replacement-splits-site.md), [was lost silently](bugs/full-state-directory-loses-gateways-silently.md) and [starved behind NAT](bugs/directory-starved-behind-nat.md) |
| Agent | Resolved addresses | They are refreshed every 30 s, but [one host counted twice](bugs/dual-stack-gateway-defeats-removal-notice.md). |
| Operator's client | Connections to replicas | [Outlasted a replacement](bugs/gateway-keeps-replaced-replica.md) |
| Replica | Connections to peers | Sound: each is stored with its pinned key, and a new bundle replaces it. |
