# CI ran no upgrade, and no full load in real time

- **Status:** fixed for the upgrade
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** CI only linted `testing/upgrade`, so a change could break the rolling upgrade unnoticed.
- **Cause:** The test needs a program of the previous release.
- **Fix:** CI builds that program from the repository's history.
- **Left:** P5 at full load in real time stays a [benchmark](../cost-of-fixes.md). CI's host pauses its processors for up to seconds, so a limit of
  300 ms would measure the host. The same holds for the upgrade of a site, whose check allows no slowdown.
- **Cost:** One more unoptimized build in CI.
- **Test:** `.ci/steps/55-upgrade`.
