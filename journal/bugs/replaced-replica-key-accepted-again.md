# `replace-replica` accepted the keys of a replica that had been replaced

- **Status:** fixed

**Found by** a model that wrote none of the code.

**Symptom.** An administrator passed the first `replica.pub` of a replica that had since been replaced as compromised. The command succeeded, and a holder of the old keys became a voter again.

**Cause.** The state knows only current and registered keys.

**Fix.** `replace-replica` and `decision submit` fetch the verified bundle of every epoch, and refuse an identity or attestation key that occurs in an earlier one. Replicas make the same check before they
take a replacement from a client, which covers earlier releases of the command. The decision names the configuration version, so no concurrent change can outdate the check.
The first version also held back a repeated replacement, whose identity key is still current, so that it never got a result. The simulation found that. It now commits and is rejected, as before.

Under rules version 4 the state also lists the retired keys, and rejects those and the first epoch's in replacements and registrations. That stops a faulty proposer. The list alone would have missed
the keys that came and went before its activation, for which the two checks above remain.

**Cost.** A replacement downloads about 31 kB for each epoch so far, and each epoch adds about seven fingerprints to the state.

**Tests.** `testing/system/test_replica_keys.py`, `from_rules_version_4_no_replica_gets_a_key_of_an_earlier_epoch` in the registry, and `r11_no_replica_accepts_a_replacement_with_a_key_of_an_earlier_epoch` in the simulation.
