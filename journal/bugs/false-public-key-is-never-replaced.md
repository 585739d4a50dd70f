# One false public key keeps two robots from trusting each other

- **Status:** fixed
- **Found by:** the deterministic simulation, in 1 of 20,000 seeds.
- **Symptom:** A site's only gateway lied for a while and then recovered. Two robots repeated their key exchange for the remaining 20 s.
- **Cause:** A retry asks only for the missing ciphertext, and each retry kept the exchange alive with the false key. A second gateway would have supplied the true one.
- **Fix:** A retry asks for the public key again if the peer's grant has another.
- **Test:** `false_public_key_of_the_only_gateway_is_replaced_once_that_is_correct` in `crates/robot/robot/src/peer/tests/interference.rs`.
