# A faulty gateway suppresses refreshes through a correct one

- **Status:** not reproduced
- **Found by:** a model that wrote none of the code, by reading.
- **Attempt:** The recorded variant, a forged ciphertext for the peer's true key, was [already
  fixed](../congestion-feedback.md#two-defects). As a further one, a gateway repeated every item of the peer each 200 ms for 10 s, with and
  without false notices, and forwarded nothing. The repeated proofs drew two of nine refreshes to it, until the robot failed over, as the
  threat model allows. Trust never lapsed.
- **Test:** `answers_to_forged_or_replayed_ciphertexts_replace_no_refresh` and
  `replayed_items_and_false_notices_of_one_gateway_end_no_trust`.
