# Expects the scrape job qlease-proxy of prometheus.yml. The proxy's log names the vehicles.
groups:
  - name: qlease-proxies
    rules:
      - alert: QleaseVehicleNotPaused
        expr: max by (site) (qlease_proxy_pauses{state="failed"}) > 0
        labels: { severity: critical }
        annotations:
          summary: An untrusted vehicle has not confirmed its pause. Stop it by other means.
      - alert: QleaseProxyDown
        expr: up{job="qlease-proxy"} == 0 or qlease_proxy_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A proxy is unreachable or not ready, and may pause or vouch for no vehicle. Its /readyz has the cause.
