# With three gateways, a second notice revives trust in a revoked robot

- **Status:** fixed
- **Found by:** writing the formal model of the demand for a proof.
- **Symptom:** One gateway's pending notice ends trust after 150 ms. A second gateway's notice then restored it, until the proof through the third expired or the
  robot renewed. P3 held.
- **Cause:** Cancelling a gateway's proofs recomputed the deadline from the other gateways' proofs, which lifted the demand. With two gateways none remained.
- **Fix:** A cancellation never postpones the deadline.
- **Test:** `r12_notice_of_a_third_gateway_does_not_end_the_demand_for_a_proof` in `crates/robot/robot/src/peer/tests/notice.rs`, and the mutant `second-notice-ends-demand`.
