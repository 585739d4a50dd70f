# A frozen gateway moves contacts to the end of its pause

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the times of a contact list are accurate to 30 s (`docs/exposure.md`).
- **Symptom:** eleven robots met the suspect, and the gateway was then frozen for 60 s. Five contacts were listed 50 to 55 s
  late. A query for the true period omits such a contact, but warns of a gap. Version 0.3.0 does the same.
- **Cause:** a report carries only its age at transmission. `store_report` in `crates/server/gateway/src/contact_history.rs`
  subtracts it from the time at which the gateway reads the datagram, which waited in the socket during the pause.
- **Fix:** each UDP thread ticks at least once a second (`pause_detector.rs`). For 3 s after a gap of more than 3 s, it neither stores nor
  acknowledges contact reports, so robots repeat them with their present age. The kernel's receive timestamps were not used, because they
  follow steps of the wall clock.
- **Cost:** one wake-up a second in an idle thread. After a pause, a report can arrive one retransmission later. A delay in the network, or a
  pause that also stops the gateway's clock, is still not measured.
- **Runs:** 3 of 3 with the trigger, and 0 of 1 with `--control`.
- **Script:** `testing/system/test_contact_lists.py`.
