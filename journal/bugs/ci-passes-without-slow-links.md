# A CI step passed without running

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** `.ci/steps/32-slow-links` passed on a host that could not create its rate-limited network.
- **Cause:** It accepted the exit code with which `testing/links/run` skipped its checks.
- **Fix:** The script fails there, and the step accepts no failure.
- **Cost:** The step needs root and network namespaces, like the regression scripts.
- **Test:** The step itself. The report also names `CHAIN_RESTART_DELAY`, which
  `discarded_chain_of_an_unchanged_header_restarts_only_after_the_delay` now tests in the replica.
