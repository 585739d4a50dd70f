# A preview waited without end, and a failed download blamed the console

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With a hung console, Preview stayed disabled for good. A download that lost its quorum said that the console does not answer.

**Cause.** Only GET requests had a timeout. An aborted response looked like a lost connection.

**Fix.** POST requests and downloads check every 5 s that the console still answers, and end when it does not. A fixed timeout would have
ended large previews on slow links. The error of a write says that it may still take effect. After an aborted download the page asks the
console for the cause.

**Cost.** One small request every 5 s during a long one.

**Test.** `reports.test.js` in the console's `web-tests`, "a preview ends with an error while the console hangs" and "a download without a
quorum names that cause".
