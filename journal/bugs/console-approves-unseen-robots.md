# The console enrolled robots that the operator had not seen

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** A robot that joined or changed its key just before the click was enrolled. A reload ticked every robot again.

**Cause.** Waiting robots were ticked by default, and a tick belonged to the ID alone.

**Fix.** No waiting robot is ticked until the operator ticks it or clicks "Select all", and a tick belongs to the pair of ID and
key hash. Two tests in `join.test.js` relied on the default, and now click "Select all"; their assertions are unchanged.

**Cost.** One more click for each delivery.

**Test.** `approval.test.js` in the console's `web-tests`, "only the pairs of ID and key that the operator ticked are selected".
