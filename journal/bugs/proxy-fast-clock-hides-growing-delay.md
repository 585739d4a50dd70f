# A vehicle's fast clock could hide a growing delay without a bound

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With a clock that gains 300 ppm and a delay that grows by 100 ppm, positions that were 700 ms late still counted as current.
- **Cause:** Only a wide interval caused a `stateRequest`. The excess over the assumed 200 ppm kept the interval narrow.
- **Fix:** A bound is renewed after 500 s, which is the period that a standing vehicle with an exact clock had anyway.
- **Limit:** Until the next answer, the excess still hides an equal delay: 50 ms for each 100 ppm. The backoff of requests can add 128 s. The manual states both the bound and this limit.
- **Test:** `fast_clock_hides_a_growing_delay_only_until_the_next_request` in `crates/proxy/vehicle/tests/vehicle/positions.rs`.
