# A withdrawn gateway key read robots' reports for 20 s

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** After `gateway-key withdraw`, the site's gateways gave that key their reports for up to 20 s.
- **Cause:** A gateway polled its site's keys every 20 s, and never for a request. [Operators' keys](removed-operator-reads-reports.md) had
  a similar cache.
- **Fix:** Before it answers a gateway, a gateway fetches the keys again if its last fetch is older than 2.5 s. Three replicas that omit a
  key remove it. [With fewer](isolated-gateway-keeps-removed-operator.md), the key stays.
- **Cost:** One small request to each replica every 2.5 to 5 s, on the existing connection. A poll between gateways waits for that: one
  round trip, or up to 1 s in an outage.
- **Test:** `withdrawn_key_loses_the_reports_before_the_next_periodic_poll` in `crates/qlease/tests/cli/gateway_keys.rs`.
