# `doctor` passes a configuration whose `monitoring_tls` stops the server

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** It reported that the files pass the start-up checks, and the replica then exited. A byte order mark in the certificate or the
  token was one such cause.
- **Cause:** Only the monitoring server read those files.
- **Fix:** The configuration check reads them too, and a byte order mark is skipped.
- **Test:** `testing/system/test_monitoring.py`
