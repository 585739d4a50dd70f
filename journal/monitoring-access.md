# Access to the monitoring ports

Generated configurations served `/metrics` on every interface without a key. A run showed counts and a site's name to any host.

| Option | Outcome |
|---|---|
| qlease's own TLS with ML-DSA raw keys | Prometheus and curl cannot speak it. |
| Certificates from an authority that `config generate` creates | It adds a private key to protect and distribute, and companies already have an authority. |
| A self-signed certificate that the scraper does not verify | An active attacker gets the token. |
| Loopback only, behind the user's proxy | Safe, but it needs one more program on each of 7 + 2n hosts. |
| A second port for TLS | Each port plan and firewall rule changes. |
| **Loopback by default; `monitoring_tls` opens the same port** | Chosen |

One listener reads the first byte. A TLS connection needs the token, and plain HTTP is answered only for a loopback peer, so `doctor`,
supervisors and the playbooks need no credential. Deciding by the peer's address alone fails for a Prometheus on the same host, because
Debian resolves the host's name to 127.0.1.1. The three files are read for each connection, so a renewed certificate needs no restart.

A hand-written `monitoring_address` keeps its meaning. The cost is one upgrade step for deployments that were generated.
