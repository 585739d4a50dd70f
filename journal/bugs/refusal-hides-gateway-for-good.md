# After one false refusal, a robot never asks that gateway again

- **Status:** fixed
- **Found by:** the deterministic simulation, in 2 of 20,000 seeds.
- **Symptom:** A gateway lied for a while and then recovered. The other kept sending fragments that formed no object, and the robot had no lease for the remaining 20 s.
- **Cause:** Some refusals end a transfer's polls of their gateway, because the scheduled syncs ask it instead. That failed in two ways:
  - Syncs asked only for the lease, so an epoch change waited for its timeout of 60 s.
  - A later "pending" replaced the refusal, which ended the syncs' turns, and did not resume the polls.
- **Fix:** Syncs ask for every transfer that has such a gateway, and polls resume whenever the refusal is replaced.
- **Test:** The two tests whose names end in `is_asked_again_while_the_other_withholds`, in `crates/robot/robot/tests/renewal`.
