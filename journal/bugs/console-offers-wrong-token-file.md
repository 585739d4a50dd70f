# The console offered another token's file

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** After a second token was created, "Download the token file" could give the first one. A token whose creation timed
out appeared later without a file or a word.

**Cause.** One unlabelled link served the newest token that the last refresh had listed, and a timeout's error named only the
decision.

**Fix.** Each token has its own link beside its ID and site, in a stable order. A timeout names the token and says to revoke it
if it appears. Returning the file with an error status was rejected, because it would change the API's error format.

**Cost.** None.

**Test.** `approval.test.js` in the console's `web-tests`, "each download is the token that it stands beside" and "a token whose
creation timed out is named".
