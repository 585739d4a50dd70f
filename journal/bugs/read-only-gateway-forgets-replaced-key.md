# Without a writable state directory, a restart forgets a replica's replacement

- **Status:** fixed
- **Found by:** a model, by reading during a related fix.
- **Symptom:** A restarted gateway or agent accepts the replaced replica's keys until it learns of the replacement again.
- **Cause:** It could not store the new trust bundle, so it starts from the configured one.
- **Fix:** A gateway pauses its feeds, and an agent its socket, until the new bundle is durable. So neither uses an epoch that a restart would forget. A copy in another
  directory [was rejected](restarted-gateway-forgets-replaced-key.md).
- **Cost:** A fault that only raised an alert now ends that gateway's or robot's leases at the next change of a replica or of the suite. The restarted process still starts in the earlier
  epoch, like one that was off during the change. An agent also stores its first bundle, so that its reserve on a full disk lasts for every epoch.
- **Rotations:** The first fix also waited after a plain rotation, which ended leases for no gain. Forgetting one admits no other replica: the old keys of
  the correct replicas are erased, and two stolen ones certify nothing.
- **Test:** `testing/system/test_gateway_epochs.py`, and `agent_needs_its_key_and_survives_an_unwritable_state_directory`.
