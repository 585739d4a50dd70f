# Robots under a heading such as Keep were reinstated

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** IDs under `Keep revoked (aisle 3):` or `Keep`, or in `keep,north-0006`, were reinstated.
- **Cause:** The reader recognized only some headings, and took the others for mistyped IDs, which hold back nothing.
- **Fix:** The plan of any change but a revocation or zone removal excludes every robot if the list has a reported row, an
  unknown word without a digit, or one that ends in a colon. This also covers `Do not reinstate` above the first ID, which
  selecting only the IDs before the prose would not. For removals, a line that starts with prose and ends in a colon is a
  heading even with a number. A single unknown word is not, because it may be a mistyped ID, which must not hold back a
  revocation.
- **Cost:** Such a list changes nothing until its prose is deleted or made a comment.
- **Test:** `crates/operator/client/tests/client/id_lists`;
  `crates/operator/client/tests/client/id_lists`.
