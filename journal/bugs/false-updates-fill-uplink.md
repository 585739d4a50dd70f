# A lying replica fills the uplink with false updates

- **Status:** fixed
- **Found by:** reading, as the remainder of [saved feed credit](saved-feed-credit-fills-uplink.md).
- **Symptom:** A gateway reads more false updates from one replica than 2 Mbit/s carries in the 300 ms of a renewal (P5). One large frame with
  an update that never commits does not close its feed. Both are shown in virtual time only.
- **Cause:** A feed keeps up to 16 MiB of credit for updates that it has not sent, and the burst limit does not cover it. A frame is charged only
  when it is complete, and two updates of future versions only when those versions commit.
- **Fix:** Replicas send no update over 4 KiB, and gateways [download](../grant-downloads.md) larger ones. Updates lost their own credit, and a
  frame over 8 KiB that was not requested suspends its feed as soon as its length arrives.
- **Test:** `replica_that_skipped_an_import_cannot_send_a_burst_of_false_updates` and `large_frame_with_an_uncommitted_update_closes_its_feed`
  in `crates/server/gateway/tests/core/budgets.rs`, and `test_false_updates_of_two_replicas_slow_no_robot` in `testing/system/test_site_uplink.py`.
