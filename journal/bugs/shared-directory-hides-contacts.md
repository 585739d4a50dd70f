# A restarted gateway loads another gateway's contact file

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** A restart [loses no acknowledged contact report](../../docs/exposure.md#storage).
- **Symptom:** Two gateways of a site share a state directory, and the one that started first is removed. After an orderly restart of the other,
  `robot explain --contacts` lacks the contacts that it had acknowledged. They remain on disk.
- **Cause:** `lock_unused_file` in `crates/server/gateway/src/runtime/contact_store.rs` selects the lowest unlocked index. No process loads the other unlocked files.
- **Fix:** Not attempted.
- **Test:** `testing/regressions/reports/shared-directory-hides-contacts.py`, expected to fail.
