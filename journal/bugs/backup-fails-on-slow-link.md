# A backup failed on a link of 2 Mbit/s

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** `backup create` of 0.8 MB exited with 1 after 15 s, although it had received 3.7 MB.
- **Cause:** The client saw only whole frames. While a page of the audit log was arriving, it asked another replica every 300 ms and
  each one again every 3 s. The copies shared the link, and none ended before the timeout.
- **Fix:** A link samples the kernel's count of received bytes, and reports progress when that grows without completing a frame. A
  request is not repeated while its connection advances. No further replica is asked, and the timeout restarts, while more than f
  advance. Waiting for a single advancing replica would let a faulty one hold the read by trickling bytes.
- **Cost:** A slow link carries each page up to three times. A read that is arriving can outlast `--timeout`. If fewer than three
  replicas have a page, it must still arrive within the timeout. A read that waits takes seven `getsockopt` calls every 100 ms.
- **Test:** `testing/system/test_slow_links.py`. The tests of the client's `transport/progress.rs` cover
  trickling replicas and a missing quorum.
