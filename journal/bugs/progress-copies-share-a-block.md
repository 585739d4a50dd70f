# Both copies of a replica's progress share one disk block

- **Status:** fixed
- **Found by** a review of the code. No release has the file.
- **Symptom:** damage to the first 4 KiB of `progress.marks` made a replica with intact logs rejoin as with an empty disk.
- **Cause:** the two copies were in adjacent sectors of 512 bytes, but most disks write blocks of 4 KiB.
- **Fix:** the second copy follows the seven peers' marks, at offset 4096.
- **Cost:** none; the file has the same size.
- **Test:** `r6_replica_without_its_progress_record_rejoins_but_one_damaged_sector_is_harmless` damages the whole first block.
