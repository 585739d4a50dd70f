# A retired site appears as a number in roles, decisions and histories

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** the audit log shows who decided what, and a retired site keeps its zones and its operators' roles
  (`docs/cli.md`).
- **Symptom:** after `site retire south`, `operator list` showed "operator of #2649551002", and `decision status` and
  `robot explain` "site #2649551002; zones #0". `audit list` shows the names. By reading, the console's event stream has
  the same fault.
- **Cause:** only `search_decisions` in `crates/operator/client/src/audit_search.rs` adds the retired sites to its
  directory. The other readers use `get_site_directory` in `directory.rs`.
- **Fix:** every reader that only describes uses `get_full_site_directory`. Commands that plan a change keep the
  directory of open sites, so they still refuse a retired one.
- **Cost:** two more reads for those descriptions.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the site is not retired).
- **Test:** `testing/system/test_histories.py`.
