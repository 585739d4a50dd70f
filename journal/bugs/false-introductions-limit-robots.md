# A gateway that introduces false peers limits robots until they leave it

- **Status:** partly fixed
- **Found by:** the project's own measurements.
- **Symptom:** With detections, robots are limited for 1.2 to 3.1% of the first 30 s, against a target of 2. If the gateway forwards nothing, for 1.4 to 1.9%.
- **Cause:** A robot learns of the fault only from detections that stay unmatched, or from the rate of new peers.
- **Partial fix:** [Robots then change their gateway](../detections.md), and are limited for at most 0.6% after 15 s.
- **Test:** `false_introductions_limit_robots_for_at_most_2_percent_of_the_time` in `testing/chaos/tests/scenarios/motion.rs` is expected to fail.
