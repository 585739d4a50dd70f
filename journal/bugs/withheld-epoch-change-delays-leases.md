# A faulty replica delays an epoch change by 1 s

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** The gateway asks a second replica for the change after 1 s, and its leases age meanwhile. P5 allows 300 ms.
- **Cause:** Only one replica sends the change, to save uplink bytes.
- **Attempts:** The timeout was 300 ms once. On 2 Mbit/s a correct source needs up to 850 ms, so the further copies only delayed the change.
  A timeout of 200 ms, only while five feeds use UDP and show no queue, [also applied to an idle thin uplink](quiet-thin-uplink-counts-as-fast.md).
- **Fix:** The gateway [assembles the change](../prefetched-keys.md) from prefetched keys and each replica's own closing. One that has missed the closings
  asks for them. It depends on a source, for 1 s each, only if the replicas have restarted since or it has missed two changes.
- **Test:** `r11_two_replicas_cause_no_request_and_delay_no_missed_change_beyond_the_renewal_time`,
  `r11_rotation_needs_only_five_closings_although_two_replicas_withhold_everything` and
  `r11_source_that_withholds_a_key_is_replaced_within_the_renewal_time` in `crates/server/gateway/tests/core/epoch_changes.rs`.
