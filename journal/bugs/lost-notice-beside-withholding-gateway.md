# A new or resumed contact delays distrust while one gateway withholds notices

- **Status:** fixed
- **Found by:** the project's own measurements.
- **Symptom:** A gateway starts to withhold notices during 120 revocations. Distrust followed a submission within 360 to 580 ms at p99 on ten seeds,
  and within 960 and 1,040 ms on two, against a target of 800. On seven of the twelve, one revocation took over 1.1 s. P3 holds.
- **Wrong guess:** that the backup gateway's only push was lost. Pushing every notice twice changed no slow seed, and cost 75 µs for each robot-second.
- **Cause:** A trace of each late verdict showed three, all for a contact that began just after the revocation, with a proof from the withholding gateway:
  1. The backup gateway told no robot whose contact had ended or not yet begun.
  2. A notice for a peer that was no contact started a dispute, which lapsed without a renewal.
  3. A notice that overtook the first proof started no dispute.
- **Fix:** Each row adds to the previous. The figures are from seeds 1 to 12, and then from the nine seeds that still had a revocation over 1.1 s.

  | Change | Worst p99, ms | Seeds with one over 1.1 s |
  |---|--:|--:|
  | The backup tells robots whose contact has ended, once a holder has left the other gateway | 659 | 5 of 12 |
  | Also those whose contact has not begun | 606 | 4 of 12 |
  | Any notice gives a peer that is no contact 150 ms for a new proof | 709 | 8 of 9 |
  | A backup's notice for an untrusted peer starts a dispute | 627 | 1 of 9 |

  Twelve fresh seeds have a p99 of 352 to 758 ms. `tenth-of-radio` has the same airtime within 3 µs.
  If the backup's push is really lost and no holder leaves, that one robot still trusts until its next renewal, as R12 allows.
- **Earlier fixes:** Checking for departed holders six times instead of once took seed 2 from 1,106 to 684 ms. A robot also waited for the revocation's block, which
  gave 640 to 725 ms. It now demands a new proof within 150 ms, and leaves a primary that delivers neither that nor the notice.
- **Test:** `resumed_contact_beside_a_withholding_gateway_is_distrusted_within_800_ms`, and `gateway_that_fails_during_an_incident_delays_distrust_by_at_most_800_ms`.
