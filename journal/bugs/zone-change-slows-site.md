# Removing a zone from many robots briefly slowed those with many neighbours

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** After an unused zone was removed from a whole site, a robot with 100 neighbours got `grant_removed` for about
  0.1 s. With 50 it did not, even at 3% loss.
- **Cause:** A header lists the grants that lost something, but not what they lost, so a robot must discard them all (R10). A
  renewal carries the replacements for its contacts, but had room for 32 kB: about 70 in a site of 1,400. Its request also named only
  200 of up to 256 contacts. The others took a further round trip.
- **Fix:** The request names all contacts, in the unused high bits of its words. Grants after the first 32 kB omit the Merkle siblings
  that an earlier one has. The robot restores each proof and verifies it as before. Programs of 0.3.0 ignore both additions.
  A contact that begins during the renewal still waits for a round trip, as other new contacts do.
- **Rejected:** Headers that name the lost zones, which released robots cannot read. Keeping the old grants until their replacements
  arrive, which would also keep a revoked robot's.
- **Cost:** In a site of 1,400, that one renewal grows from 42 kB to 50 kB with 100 contacts, and to 76 kB with 256. A further grant
  takes 180 to 250 bytes, against 420 if requested separately. A robot of 0.3.0 downloads them without using them.
- **Test:** `renewal_replaces_the_grants_of_all_contacts_that_lost_a_zone`. With 111 real agents in a site of 1,411, a robot got
  `grant_removed` in 6 of 1,803 checks without the fix, and in none of 2,276 with it.
