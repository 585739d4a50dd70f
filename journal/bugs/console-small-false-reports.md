# Four small false reports

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** Runs of spaces in a reason collapsed. A mistyped ID had "0 robots" as contacts. "Choose this key" was offered for IDs that
cannot be enrolled. `qlease dev` did not count robots that a neighbour slows.

**Cause.** In order: the default white-space rule, no check that the ID exists, a button for every conflict, and figures from the lease
alone.

**Fix.** Cells and paragraphs keep their spaces. An ID without a record and without contacts gives status 404. A waiting robot has
`is_approvable`, which the approval itself uses. `qlease dev` prints `slowed by a neighbour`, from the state that the robots report.

**Cost.** One more field in the API and in the JSON of `robot waiting`, and one more figure in `qlease dev`.

**Test.** `reports.test.js` in the console's `web-tests`, and `figures_count_the_robots_that_a_revoked_neighbour_slows` in
`crates/qlease/tests/cli/dev.rs`.
