# An ID that two neighbours showed was trusted

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A check that listed a running robot's ID twice gave full speed, although one of the two robots had to be an
  impostor.
- **Cause:** Each entry was checked alone.
- **Fix:** An otherwise trusted ID that one check lists twice is untrusted. Its reason is `identity_mismatch`, which released
  libraries decode and no agent reported; a new name would have disconnected them. The ROS 2 adapter counts repeats within
  one source only, because overlapping sensors see the same robot. **The rest cannot be fixed in software.** Compare two
  sites: in one, robot A stands beside the observer; in the other, a revoked robot stands there and shows A's ID while A runs
  elsewhere. The observer's sensors give the same ID in both, and A's agent sends the same datagrams through the gateway.
  Every input of the agent is equal, so it must trust in both or in neither. Requiring that A senses the observer too would
  end one-sided contacts, and the impostor could show the observer's ID to A. A challenge over a direct link can be relayed.
  Only a measured position or distance separates the two cases.
- **Cost:** One hash map for each check. An application that merges sensors must list each robot once. The benchmark's row
  that repeated ten IDs ten times is gone, and `trusted_neighbours_give_no_limit_until_the_first_deadline` lists its ID once.
- **Test:** `testing/system/test_library.py`, and `id_that_two_neighbours_show_is_untrusted`.
