# `robot explain` did not name an ended admission

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A robot whose admission to a zone had ended was `active` with that zone, and no finding said why it was untrusted there.
- **Cause:** Only the end of the whole grant had a finding.
- **Fix:** The finding `admission_ended` names the zones and the command that renews them.
- **Test:** `test_admission_ends_in_its_zone_only` in `testing/system/test_grant_ends.py`.
