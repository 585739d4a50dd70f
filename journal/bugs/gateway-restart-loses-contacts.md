# A gateway's restart loses its contact reports

- **Status:** fixed, later also for [reports that are not yet on disk](gateway-loses-unwritten-contacts.md)
- **Found by:** a model that wrote none of the code, by comparing documents.
- **Symptom:** `robot explain --contacts` no longer listed a contact, although a restart should be safe. It said that the reports did not cover the period.
- **Cause:** The reports were only in the memory of the gateway that acknowledged them.
- **Fix:** A thread (`crates/server/gateway/src/runtime/contact_store.rs`) appends them to a checksummed file in the state directory, compacts it, and loads it
  after a start. A stopping gateway acknowledges no further report and writes the rest. Times stay monotonic, and each record has the wall time
  of its boot. Certificates check that time, so a wrong or stepped wall clock shifts no coverage.
- **Cost:** A new file of up to 160 KiB for each robot. A stop takes 0.1 s longer, or 2 s with a blocked disk. A query in the 2 s after the first certificate waits for the load.
  Load and compaction were not timed with 10,000 robots.
- **Runs:** A contact kept its time to within 1 s through four restarts, with a new monotonic origin (a time namespace) and wall clocks that were 1 h ahead and behind.
- **Test:** `testing/system/test_contact_storage.py`. The tests in `contact_store.rs`
  cover reboots, wrong clocks, damage, failed writes and the size limit.
