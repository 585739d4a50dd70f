# A compromised neighbour keeps robots at a gateway that withholds

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading. Shown with real robot and gateway cores in virtual time, not with processes.
- **Symptom:** One robot keeps retransmitting through a gateway that forwards only its items. Each new contact of its neighbours then takes
  110 to 125 ms instead of 10. Existing trust does not lapse.
- **Cause:** A peer's retransmission counts as a miss of the other gateway, and one peer can supply any number of them.
- **Tried:**

  | Change | Result |
  |---|---|
  | One retransmission of each neighbour counts in a minute, with bursts of two. | With 3 to 12 robots, new contacts took 10 to 28 ms. But `early_contacts_hide_roaming_gaps` had 0.045% degraded time with seed 2, against a limit of 0.01%. |
  | The same, only for retransmissions through a suspected gateway | The test below still failed, after 24 s. |

  The first result is inconclusive, so that change is worth repeating. Its build also had a defect in session probes, since fixed, that
  failed the same test on its own (0.0101% with seed 1). The change is a `TokenBucket` in `Neighbour` that guards `record_peer_retransmission`.

- **Fix:** With [the sync](../sync-exchange.md), a change of gateway takes two misses, and each neighbour's retransmissions count once while
  the robot keeps its state. A neighbour that pauses for 3 s counts again, but the robot's next sync then finds the fault.
- **Test:** `retransmissions_of_one_neighbour_keep_no_robot_at_a_withholding_gateway`, and
  `retransmissions_of_two_peers_change_the_primary_gateway_and_those_of_one_do_not`.
