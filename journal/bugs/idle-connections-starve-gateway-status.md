# Idle connections kept operators from a gateway's reports

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After a client without a key had opened 300 connections and sent nothing, an operator got no answer within 20 s. Join requests,
  contact lists and the gateways' metrics use the same port. Leases were not affected.
- **Cause:** The gateway served 32 connections in order of arrival, and each could wait 5 s for its request.
- **Fix:** It serves up to 1,024, and beyond that the host with the most loses its oldest, as in the other servers. The limit of 32 now
  applies only to requests with a confirmed key, whose responses are large, and separately to operators and gateways.
- **Cost:** Up to 1,024 idle TLS connections in memory for 5 s, and 64 responses instead of 32.
- **Test:** `status_reports_follow_a_revocation_and_a_gateway_restart` in `crates/qlease/tests/cli/gateway.rs`.
