# A restarted gateway loads another gateway's contact file

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A restart [loses no acknowledged contact report](../../docs/exposure.md#storage).
- **Symptom:** Two gateways of a site share a state directory, and the one that started first is removed. After an orderly restart of the other,
  `robot explain --contacts` lacks the contacts that it had acknowledged. They remain on disk.
- **Cause:** `lock_unused_file` in `crates/server/gateway/src/runtime/contact_store.rs` selects the lowest unlocked index. No process loads the other unlocked files.
- **Fix:** A gateway [writes its own file and loads all of its site](../contact-copies.md).
- **Test:** `testing/system/test_contact_storage.py`.
