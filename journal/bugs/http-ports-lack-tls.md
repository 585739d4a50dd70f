# The console and the monitoring ports have no TLS

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** They answer plain HTTP, although all TCP connections should use TLS 1.3 with raw ML-DSA-44 keys.
- **Cause:** Their clients are browsers, curl and Prometheus, and not qlease's own programs.
- **Fix:** Generated configurations listen on loopback, and `monitoring_tls` opens them to other hosts with TLS and a token. A shared
  console uses Unix sockets. See [monitoring-access](../monitoring-access.md).
- **Test:** `testing/system/test_monitoring.py`
