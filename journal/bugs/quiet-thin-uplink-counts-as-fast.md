# An idle thin uplink counted as fast

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** On an idle uplink of 2 Mbit/s with a 50 ms queue, the first lease after a key rotation took up to 1.22 s in 31 rotations, against 0.72 s before.
- **Cause:** An attempt to fix [withheld epoch changes](withheld-epoch-change-delays-leases.md) requested two more copies after 200 ms unless the uplink
  had shown a queue. Idle feeds need not show one.
- **Fix:** The attempt was undone. Such an uplink also gets no [deferred attestations](rotation-delays-renewals.md).
- **Test:** None remains. [Prefetched keys](../prefetched-keys.md) replaced the timeout, and do not depend on whether an uplink is known to be thin.
