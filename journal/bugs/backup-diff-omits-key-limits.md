# `backup diff` does not repeat the limits of keys

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A key that had ended after the restored backup was valid again, and one with an hourly limit had none. The commands that "repeat their removals of
  trust" omitted both. The runbook's list of changes to repeat also lacked the ends of grants.
- **Cause:** The comparison knew only removed keys.
- **Fix:** It prints `operator set-limits` with each limit that a later decision made stricter than the cluster's. A key whose end has passed gets `--until 1s`, which
  can be undone, unlike a removal. No limit is ever loosened.
- **Test:** `test_commands_of_a_diff_repeat_the_stricter_limits_of_keys` in `testing/system/test_restore_follow_up.py`.
