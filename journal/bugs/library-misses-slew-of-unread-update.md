# The library extends a lease by the slew that occurred while an update was unread

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** no pause extends a lease (R4), and a wrong robot clock cannot extend trust (R7).
- **Symptom:** the clocks lost 10%, the limit of Linux. An agent froze just after a renewal, while its application was paused. The
  application resumed 2.5 s later, and used the 3 s lease until 3.16 s after the renewal, instead of 2.91 s. It takes all three faults,
  because a running agent sends the corrected deadline.
- **Cause:** `Mirror::apply_update` in `crates/robot/agent/src/client/mirror.rs` reads the slew offset when it applies an update, not
  when the agent computed the deadlines.
- **Runs:** 4 of 5 rounds, and 0 of 5 without the application's pause.
- **Fix:** an update has the field `slew_offset_us`, the offset for which the agent computed its deadlines. With an agent of 0.3.0 the
  library still reads the offset itself.
- **Cost:** about 25 bytes in each update on the Unix socket.
- **Test:** `testing/system/test_clock_slew.py`. It compares the deadlines.
