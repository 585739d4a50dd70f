# A list that starts with `Do not revoke:` revokes that section

- **Status:** fixed, by [a reader that interprets no language](../id-lists.md). The rest of this file describes the former reader.
- **Found by:** a model that wrote none of the code.
- **Symptom:** The lines `Do not revoke:`, `amr-2`, `Revoke:` and `amr-1` revoked only `amr-2`, and named the rest.
- **Cause:** `read_list` takes any heading above the first ID for the list's title.
- **Fix:** If that heading is an exclusion, the list selects nothing, and every ID is named. Any other heading is still a title, as the manual says.
- **Cost:** The operator must delete that section and repeat the command.
- **Test:** `testing/system/test_id_lists.py`.
