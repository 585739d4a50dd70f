# A faulty replica delays an epoch change by 1 s (K7)

- **Status:** open
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** The gateway asks a second replica for the change after 1 s, and its leases age meanwhile. P5 allows 300 ms.
- **Cause:** Only one replica sends the change, to save uplink bytes.
- **Partial fix:** The timeout is 200 ms if five feeds use UDP and have shown no thin uplink.
- **What remains:** It stays 1 s on a thin uplink, and on one that blocks UDP and so cannot be measured. It was 300 ms once. On 2 Mbit/s a correct
  source needs up to 850 ms, so the further copies only delayed the change.
- **Cost:** Two more copies of 31 kB in each rotation, if a fast uplink has a round trip above 200 ms.
- **Tests:** `source_that_withholds_an_epoch_change_is_replaced_sooner_on_a_fast_uplink` in `crates/server/gateway/tests/core/standby.rs`.
  `r11_source_that_withholds_a_change_is_replaced_within_the_renewal_time` in `known_bugs.rs` beside it is expected to fail.
