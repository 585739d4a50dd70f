# A slow replica prolonged the outage of a fast uplink

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** One lagging or malicious replica does not delay renewals.
- **Symptom:** a site of 10,000 robots has a fast uplink, but two replicas reach it with only 200 kbit/s. The uplink fails for 8 s, in which
  one decision changes the site. With 899ea167, leases returned 16.8 s after two of 14 outages, and otherwise after 0.6 s.
  Before that commit, they took at most 1.4 s in ten outages.
- **Cause:** after an outage, the gateway kept to one advancing snapshot for 15 s, however slow its source was.
- **Fix:** e696c3d7 undoes that, which reopens [an older bug](uplink-outage-multiplies-snapshots.md). A starting gateway still keeps to one source.
- **Test:** `two_slow_sources_do_not_prolong_the_outage_of_a_fast_uplink` in `testing/dst/tests/simulation/replica/feed_recovery.rs`, in virtual time.
  It fails with the undone change.
