# A periodic signal kept a library call from timing out

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With a 10 Hz interval timer, a call to a frozen agent had not returned after 15 s. By reading, the calls of
  several threads also waited 2 s each, in turn.
- **Cause:** The timeout belonged to each system call, and began again after `EINTR`. The wait for the connection's lock had
  none.
- **Fix:** A call has one deadline, which covers the lock, `connect`, the restored contacts, and every read and write.
- **Cost:** One `setsockopt` for each read and write, and the dependency `parking_lot` for its timed lock.
- **Test:** `testing/system/test_library.py`, and
  `calls_of_several_threads_to_a_frozen_agent_time_out_together`.
