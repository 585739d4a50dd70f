# The console and the monitoring ports have no TLS

- **Status:** open
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** They answer plain HTTP, although all TCP connections should use TLS 1.3 with raw ML-DSA-44 keys.
- **Cause:** Their clients are browsers, curl and Prometheus, and not qlease's own programs.
- **Fix:** None is possible without breaking the released `http://` commands and scrape configurations.
- **Test:** `testing/regressions/reports/http-ports-lack-tls.py`, expected to fail.
