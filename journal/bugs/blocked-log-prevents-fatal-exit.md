# A replica with a blocked log did not exit after a fatal error

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With a full disk and a log pipe that nobody read, a replica stopped serving, stayed alive and ignored SIGTERM, so
no supervisor restarted it.

**Cause.** `main` wrote the error to standard error without a limit. The log's guard can block too: after its own timeout,
`tracing-appender` prints to standard output, which is the same pipe under systemd. The agent's `main` was a twin.

**Fix.** Both programs flush the log and print the error in another thread, and exit after at most 5 s.

**Cost.** The message is lost if standard error stays blocked for those 5 s. The exit code remains.

**Test.** `testing/system/test_logging.py`.
