# A refused approval left the earlier success on the page

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The error vanished within a second, and the green message of the previous approval stayed.

**Cause.** The error was shown in the button's form, which each refresh replaces.

**Fix.** Every approval first clears the page's one result, and then puts its report or its error there.

**Cost.** None.

**Test.** `approval.test.js` in the console's `web-tests`, "a refusal replaces an earlier success, and outlasts a refresh".
