# The third check of a cycle never reached the agent

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With three consecutive calls in each cycle, the third call's neighbour was trusted in 21 of 150 cycles.
- **Cause:** The library skipped a call while a response was pending, and remembered only the last call, so the first two
  took turns.
- **Fix:** It remembers each distinct check of the last 500 ms, and its thread sends the queued ones as responses arrive.
- **Cost:** A queue of at most 256 checks. Each distinct check is sent twice a second, which is less traffic than before.
- **Test:** `testing/system/test_library.py`, and
  `each_of_several_checks_in_a_cycle_reaches_the_agent`.
