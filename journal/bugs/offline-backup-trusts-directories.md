# An offline backup without a trust bundle trusted the directories

- **Status:** fixed
- **Found by** a model that wrote none of the code, by reading.
- **Symptom:** without a readable trust bundle, `backup create --data-dir` took the cluster that most directories name. A false majority
  gave a "verified" and "complete" backup, with a warning and exit code 0.
- **Cause:** a fallback that let unverified data choose its own root of trust.
- **Fix:** the fallback is deleted, so the command needs `--trust-bundle` or a configuration.
- **Cost:** none in practice, because a restore always needed the bundle.
- **Test:** `surviving_directories_extend_a_backup_by_the_later_revocations`, which expected the warning and now expects the refusal.
