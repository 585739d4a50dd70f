# The printed end of a backup is its last author's clock

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `backup verify` and `backup restore` print the backup's time. The runbook's restore keeps every removal that the operator's
  records show "after the time that the command printed".
- **Symptom:** an operator whose clock was an hour fast set a label, and a backup followed. `amr-1` was revoked a second later.
  The restore said that the backup ends an hour after that revocation, so steps 3 and 4 of the runbook made `amr-1` active.
- **With correct clocks:** the activation of a rules version has the time 0. A backup made right after an upgrade prints "Last decision:
  1970-01-01T00:00:00.000Z". Its restore says that it ends then, and dates the unconfirmed robots' enrolments and revocations to 1970.
- **Cause:** `restore_backup` in `crates/qlease/src/commands/client/backup.rs`, `describe_archive` and `restore_unconfirmed_robots` use
  `created_at` of the last entry. No replica checks that time, and an archive records no time of its own.
- **Runs:** 3 of 3 with the trigger, and 0 of 2 with `--control` (a correct clock). The date 1970 showed in one upgrade from 0.3.0.
- **Test:** `testing/system/test_restore.py` and `crates/operator/client/tests/client/restore.rs`.
- **Fix:** an export reads the median of the replicas' clocks before it reads the end of the log, and stores it in a trailer. `verify`
  and `restore` print that time. The time of the last decision skips the replicas' own decisions, which have none.
- **Limit:** files of earlier releases and backups from data directories have no such time, because no block records one. Their restore
  says so, and the runbook then requires checking incident records of every date.
- **Cost:** 16 bytes for each part, which 0.3.0 ignores when it verifies or restores. An export takes up to 1.5 s longer while a replica is down.
