# A flipped bit in the vote log's salt made a replica vote twice

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** After one bit of `votes.log` changed during an undecided height, the replica restarted and signed a second, different prevote.

**Cause.** The salt seeds every frame's checksum and has none itself. With a wrong one no frame is valid, so the log read as empty.

**Fix.** The [progress record](truncated-logs-lose-revocation.md) names the last durable vote. A vote log without it makes the replica rejoin, whatever the damage is.

**Cost.** That of the progress record.

**Tests.** `testing/system/test_replica_disks.py`, and `r6_damage_at_any_position_of_the_logs_is_harmless_or_detected` in the simulation.
