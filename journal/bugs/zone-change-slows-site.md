# Removing a zone from many robots briefly slows those with many neighbours (open)

- **Found by:** A model that wrote none of the code.
- **Symptom:** After an unused zone was removed from a whole site, a robot with 100 neighbours got `grant_removed` for about
  0.1 s. With 50 it did not, even at 3% loss.
- **Cause:** A header lists the grants that lost something, but not what they lost, so a robot must discard them all (R10). A
  renewal carries the replacements for its contacts, but has room for 32 kB: about 70 in a site of 1,400. The others take a
  further round trip, as does the grant of a contact that began during the renewal.
- **Fix:** Partial. A renewal names near contacts before approaching ones, so only near ones compete for that room. A whole
  fix needs headers that name the lost zones, which released robots cannot read. A larger object would delay the leases of
  the whole site at once.
- **Cost:** Nothing measurable: the same indexes are sent in another order.
- **Test:** `renewal_replaces_the_grants_of_100_contacts_that_lost_a_zone` is expected to fail.
  `renewal_names_the_grants_of_near_contacts_first` covers the partial fix.
