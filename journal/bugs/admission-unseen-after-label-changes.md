# Neighbours missed an admission that followed many label changes

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With 245 label changes before it, an admission still gave `zone_not_admitted` after 20 s.
- **Cause:** Labels advance a robot's version, and a key proof carries only the low byte of its grant's version. A distance
  of 240 to 255 looked like a peer that has yet to renew, and 256 like no change.
- **Fix:** A robot asks for the grant whenever the byte differs, unless it already holds the grant of its newest site
  version. For an equal byte, the gateway sends each grant of version 256 or later with its robot's items, to each recipient
  every 15 s. Polling after a `zone_not_admitted` was rejected: libraries compute verdicts locally, so the core never sees
  them.
- **Cost:** A robot with such a grant costs each contact about 450 bytes every 15 s. The gateway looks up one grant for each
  batch. No format changes.
- **Test:** `testing/system/test_gateway_feeds.py`,
  `admission_takes_effect_whatever_the_distance_of_the_version_bytes` and
  `grant_whose_version_byte_has_wrapped_goes_with_refreshes_every_15_s`.
