# A robot matches no detection while its clock slews fast

- **Status:** partly fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A real agent whose clock slewed by 530 ppm matched no peer for as long as that lasted. The project's own playbook lets chrony
  slew at 500 ppm, on top of its frequency correction, for up to 100 s.
- **Cause:** The pose clock took a new origin for each 500 µs of slew in about a second, which voids the pair's offset bounds.
- **Fix:** The pose clock runs without the slew, so the bounds need no allowance for it. Only ages do, and those tolerate 1,500 ppm.
- **Rejected:** A larger drift bound for the offsets, which would widen every pair's interval by 4 ms a second.
- **Remains:** A faster slew, as with chrony's defaults after a large offset, still ends all matches while it lasts. At 8% an age is wrong by 30 ms.
- **Complete fix, not built:** Keep scan times and pose times on the unslewed clock, in the agent and in the libraries. Callers pass `CLOCK_BOOTTIME`, so that needs a history of the slew.
- **Test:** The expected failure `test_robots_match_while_a_time_daemon_slews_beyond_its_limit`, `test_robots_match_while_a_time_daemon_slews_at_its_limit` in `testing/system/test_detections.py`, and the property test of `pose/clock.rs`.
