# `init cluster --backup` writes a genesis file that `init replica` refuses

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `init cluster --backup`, which `recover.yml` runs, [creates a cluster](../../docs/backups.md#recover-a-lost-cluster) with the backup's
  operators and sites. A cluster [holds](../../docs/protocol/decisions.md#limits) 2,048 sites of 1,024 zones.
- **Symptom:** With 31 sites of 1,000 zone names of 64 bytes, `init cluster` succeeded and `init replica` failed with "file exceeds the limit of
  2097152 bytes". By calculation, 1,000 sites of 150 zone names of 10 bytes suffice. The playbook reaches that step after it has moved the old data aside.
- **Cause:** `GENESIS_SIZE_MAX` in `crates/qlease/src/commands/init.rs` leaves no room for the sites, and only readers check it.
- **Runs:** 3 of 3, and 0 of 2 with `--control` (20 sites).
- **Fix:** If the zones do not fit, the genesis state has only each site's first, and the restore adds the others in order. A larger file would not
  fit the response from which a backup reads it. `init cluster` checks the size.
- **Cost:** One decision for each site of such a restore. A zone that an operator adds before it makes the restore refuse.
- **Test:** `testing/system/test_recovery.py`.
