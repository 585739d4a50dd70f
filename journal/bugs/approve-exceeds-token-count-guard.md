# `robot approve` enrolled unnamed robots although too many waited

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** A token had two enrolments left and four requests, two of them for one ID. `approve` enrolled the other two, one of
which was a stranger.

**Cause.** The guard counted only the requests without a problem.

**Fix.** Without named robots, every waiting request counts. A twin, found while reading the function: if an ID was named twice
with different key hashes, the last one silently won. That is now refused.

**Cost.** A delivery with a conflict and an exact `--count` must be approved by name.

**Test.** `testing/system/test_join_tokens.py`, and `check_forged_and_conflicting_requests` for
the twin.
