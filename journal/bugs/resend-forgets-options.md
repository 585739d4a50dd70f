# A resend forgot `--block-unknown` and the IDs that were left out

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** by reading: a resend reported an unknown ID instead of blocking it, and could exit with 0 although the original
  command had left IDs out.
- **Cause:** only the signed decisions were saved.
- **Fix:** a `.context` file beside them holds the option, the omitted IDs and the preview's versions. Decision files keep their
  format, and one without a context is sent as before. A repetition that does not block no longer deletes a saved change that
  does.
- **Cost:** two more `fsync` calls before a removal is sent.
- **Test:** `a_resend_blocks_unknown_ids_…` and `a_resend_names_the_ids_…` in `crates/operator/client/tests/client/saved.rs`.
