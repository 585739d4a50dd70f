# `site apply` reports only a rejection after it has reopened a retired site

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** exit code 3 means that a change was refused, or applied to all but the named parts (`docs/cli.md`).
- **Symptom:** the deployment file still listed a retired site. `site apply --yes` exited with 3 and printed only that a
  gateway key is withdrawn, but it had opened the site again. Zones, which cannot be deleted, are likewise added without
  a report if a key of the same run is refused.
- **Cause:** `apply_deployment` in `crates/qlease/src/commands/client/deployment.rs` submits independent decisions, and
  returns at the first failure before it prints any addition. `plan_site` takes a retired site for a missing one.
- **Fix:** the command prints every applied addition and names each failed one, also after a timeout. A retired site
  that the file lists is still opened again, and appears among the additions: refusing it would stop a recovery with an
  outdated file.
- **Cost:** none.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the gateway has a new key).
- **Test:** `testing/system/test_command_results.py`.
