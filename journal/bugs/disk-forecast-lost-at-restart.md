# A restart ended the low-disk warning

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** A forecast of 5 days became one of 813 after the replica restarted.

**Cause.** The hourly samples of the used space were kept only in memory.

**Fix.** They are stored in the file `disk-usage` of the data directory, with Unix times and a checksum. A damaged file and samples from
the future are ignored.

**Cost.** One new file of under 3 kB, written without a sync about once an hour, or whenever the used space falls below the last sample.
Earlier versions ignore it.

**Test.** `growth_survives_a_restart_unless_the_samples_are_damaged_or_in_the_future` and `a_measurement_stores_its_sample` in
`disk_usage.rs`.
