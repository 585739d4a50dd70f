# A revocation ignores a retired row without an ID

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** `robot revoke --ids-from` exited with 0 for an asset table in which one row had a serial number, the status `Retired` and no ID. That robot stayed active, and no output named the row.
- **Cause:** The fix of [edited exports](edited-export-is-refused.md) took every such row for a retired key of `robot export`.
- **Fix:** A retired key's row must also have a valid `key_hash` and no site, as in an import.
- **Cost:** None in speed or format.
- **Test:** `crates/operator/client/tests/client/id_lists`.
