# An approval during a loss of quorum never showed its outcome

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The page said that "the enrolment of 0 robots is acknowledged", also after the approval had committed.

**Cause.** The summary used only the count of applied entries, and nothing asked again.

**Fix.** The page says that the outcome is unknown, and replaces that with the log's entries once the decision is acknowledged.
Pausing replicas before the click did not reproduce it, because the approval's reads then fail first; the test pauses them when
the decision passes a proxy.

**Cost.** One more read for each refresh while an outcome is unknown.

**Test.** `approval.test.js` in the console's `web-tests`, "an approval without a quorum shows its outcome once it commits".
