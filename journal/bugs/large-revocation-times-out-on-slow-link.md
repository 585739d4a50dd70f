# A large revocation over a slow link has an unknown outcome

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** a revocation of 2,500 IDs at 600 kbit/s exited with 4 after 12 s. It was committed, and its receipts were arriving.
- **Cause:** each replica sends all outcomes twice, as the commit and as the receipt, while the preview's abandoned answers share the
  link. Only reads restarted their timeout on a slow link. A submission also asked again every 3 s, which repeated both responses.
- **Fix:** while partial frames from more than f replicas advance, a submission restarts its timeout and defers its inquiries.
- **Cost:** on a slow link, an unknown outcome can be reported after up to seven timeouts instead of one.
- **Runs:** before the fix, 2 of 2 at 600 kbit/s and 2 of 2 at 1 Mbit/s. After it, 0 of 3 (45 to 53 s) and 0 of 8 (24 to 28 s).
- **Incomplete:** at 400 kbit/s it needed [a second fix](slow-upload-times-out-revocation.md).
- **Test:** `testing/system/test_slow_links.py`
