# A gateway withholds contacts for a second after a key rotation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** For up to 1 s after a key rotation, or after the addition of the reader's key, a contact list lacked the gateway's reports, with a warning.
- **Cause:** Only [answers of the current epoch](../report-access.md) confirm a key. A gateway asks each replica once a second, and refused the reader if no request was due.
- **Fix:** It asks again once that second has passed. A key that is really unknown gets its refusal 1 s later.
- **Test:** `test_new_key_and_new_epoch_get_contacts_at_once` in `testing/system/test_report_access.py`.
