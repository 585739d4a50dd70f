# A responder was told that somebody else must act on a cloned key

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The robot's page named only a site operator or an administrator, although the responder could revoke.

**Cause.** Any advice with a command was replaced as a whole.

**Fix.** For a cloned key of an active robot, a console that may revoke says so first.

**Cost.** None.

**Test.** `reports.test.js` in the console's `web-tests`, "a responder is told to revoke a robot whose key is cloned".
