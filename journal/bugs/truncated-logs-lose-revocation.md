# Truncated logs were taken for torn writes, and the log forked

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** Five replicas acknowledged a revocation. Three of them then lost the end of their commit log and most of their vote log. They formed
a quorum with the two that had missed it, and the robot was active again.

**Cause.** A log cannot show by itself that it once was longer, so any invalid end counted as a write that never finished.

**Fix.** A new file, `progress.marks`, records the last durable block and vote. It is written after the log's sync and before any message depends on that, so
it never claims too much, and a torn write after a power loss still needs no repair. Logs that fall short of it are damaged. The replica then does the least
that is safe: without the block it does not attest, without the block's votes it does not vote until a peer sends the block, and without votes at an open height it rejoins.
Always rejoining would have ended the cluster for good after three such disks, although peers held everything. An offline backup also treats such a directory as incomplete.

A checksummed length in the vote log's header, as proposed, would have covered only that log, and the previous release could not have read it.

**What remains.** On a slow disk, the file is synced only in the background, so [damage just before a power loss](damage-before-power-loss-is-undetected.md) still looks like a torn write.
Logs from the previous release are covered from their first start on.

**Cost.** One unsynced write of 4.5 KiB whenever a replica's or a peer's progress changes, and at most four background syncs a second. An idle replica does neither. The previous release ignores the file.

**Tests.** `testing/system/test_replica_disks.py`, and `damaged_logs.rs` in the simulation, which flips, zeroes and cuts each of the three files at many offsets.
