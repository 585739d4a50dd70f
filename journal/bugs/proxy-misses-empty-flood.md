# A flood of empty messages was neither limited nor reported

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** 5,000 empty messages of one vehicle caused no log line, and the subscription continued on the stream that all vehicles share.
- **Cause:** They were discarded before the rate limit.
- **Fix:** Every message is charged first.
- **Test:** `testing/system/test_proxy_faults.py`.
