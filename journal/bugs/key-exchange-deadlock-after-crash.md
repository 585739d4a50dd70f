# One lost ciphertext ends a one-sided contact (open)

- **Found by:** A model that wrote none of the code.
- **Symptom:** After the sensed robot loses its pair key in a crash, and one datagram is lost, it stays untrusted while the
  contact is one-sided.
- **Cause:** The robot with the old key only repeats proofs. The other has both ciphertexts, and keeps asking for the one
  that it holds.
- **Fix:** None has landed. Five variants were tried: in three the peer repeats its ciphertext, and in two the robot with the
  old key answers a `Request` with one of its own. Each passed the test below. But the field scenarios reach this state too,
  and each variant made one to three of them miss a limit on one seed, such as 0.0103% of degraded time against 0.01%.
  Different variants failed different scenarios, which suggests that those limits depend on their three seeds. That was not
  measured over more seeds. The simplest fix is the second kind, without any delay; `experiments/key-exchange-order` has it.
- **Cost:** It would be one small datagram for each such request.
- **Test:** Expected to fail: `testing/regressions/clients/key-exchange-deadlock-after-crash.py` and
  `one_sided_contact_survives_a_lost_pair_key_and_any_two_lost_items`.
