# A large revocation times out while it is still being sent

- **Status:** fixed
- **Found by:** a model that wrote none of the code, as the rest of [an earlier bug](large-revocation-times-out-on-slow-link.md).
- **Symptom:** at 400 kbit/s, a revocation of 2,500 IDs sometimes exited with 4 after 12 s, and stayed saved.
- **Cause:** only responses on the submission's own connections counted as progress. For the first 10 s the link carried the preview's
  requests and answers, and the decision itself.
- **Fix:** a connection also advances while its peer acknowledges a part of its send queue, for reads too. A submission counts both
  connections to each replica. As before, more than f replicas must advance, and a submission ends after seven timeouts.
- **Cost:** a waiting call makes two more system calls per connection every 0.7 s. Without a quorum, a console that is reading over a slow
  link can report an unknown outcome later.
- **Runs:** at 400 kbit/s in both directions, 2 of 13 before the fix and 0 of 10 after it (59 to 82 s). At 250 kbit/s, 2 of 2 and 0 of 3
  (about 100 s). With the test's 200 kbit/s towards the replicas, 6 of 6 and 0 of 14.
- **Test:** `testing/system/test_slow_links.py`
