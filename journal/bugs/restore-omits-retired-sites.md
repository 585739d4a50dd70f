# A restore omitted retired sites

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** by reading: `site create` would open such a site without its zones, so that their numbers could change.
- **Cause:** the restore and `init cluster --backup` skipped them.
- **Fix:** both create them, and the restore retires them again, unless the new cluster has given one a robot or a gateway key.
- **Cost:** up to two decisions for each retired site.
- **Test:** the property test `a_restore_of_any_history_reproduces_the_whole_state_or_is_refused`.
  `each_field_of_the_registry_is_restored_or_known_not_to_be` fails if the state gains a field that it does not classify.
