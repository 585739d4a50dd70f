# One lost ciphertext ended a one-sided contact

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After the sensed robot lost its pair key in a crash, and one datagram was lost, it stayed untrusted while the
  contact was one-sided.
- **Cause:** The robot with the old key only repeated proofs, and ignored the answers that it could not verify. The other had both
  ciphertexts, and kept asking for the one that it held.
- **Fix:** After three timeouts of a request, an answer that does not verify continues the key exchange, as such a request always
  did. That also replaces a candidate which a second restart of the peer has outdated.
- **Failed attempts:** Five variants acted before any timeout: in three the peer repeated its ciphertext, and in two the robot with
  the old key answered a `Request` with its own. Each made one to three field scenarios miss a limit on one seed. Simulated boots
  have key exchanges, so any change to them alters the whole run, and
  [some limits were missed on a third of all seeds](withholding-gateway-slows-dense-site.md) without any change.
- **Cost:** One small item and one ciphertext for each such answer, within the existing rate limit of key exchanges. The format is
  unchanged, and only the sensing robot needs the fix.
- **Test:** `testing/system/test_agent_network.py`,
  `one_sided_contact_survives_a_lost_pair_key_and_any_two_lost_items` and `one_sided_contact_converges_after_restarts_and_heavy_loss`.
