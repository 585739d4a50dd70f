# A replica's replacement took the zone names from robots

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** Robots were slowed with `zone_names_unavailable` after replica 0 was replaced.
- **Cause:** The table had exactly the three signatures that an agent needs. After the replacement of a signer, every robot
  had to download it within the rest of one lease, while the gateway might still serve the old one.
- **Fix:** A gateway serves four signatures, and rebuilds the table in each epoch. An agent discards only the replaced
  signature, and downloads a full table at a random time within 2 minutes. Keeping a table with two valid signatures was
  rejected, because a stolen key and two faulty replicas could have made it. So a second replacement within those 2 minutes,
  or an agent or gateway of an earlier release, can still cause a short gap.
- **Cost:** The table grows from 7.3 to 9.7 kB, and needs answers of four replicas; a lease needs five. Released agents
  accept it.
- **Test:** `testing/system/test_gateway_epochs.py`,
  `spare_signature_outlasts_successive_replacements_without_a_download_in_time` and
  `served_table_has_a_spare_signature_before_and_after_a_replacement`.
