# The console showed a lifted revocation as in force

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** in a browser, its result page said that no robot trusts the robots, and its decision page offered to lift it again.
- **Cause:** neither page used the robots' present state.
- **Fix:** both list the entries that are no longer in force. The sentence appears only after a read has confirmed it, and the
  button only if something is left to lift.
- **Cost:** an open result page of a removal reads its decisions every 2 s.
- **Test:** `outcomes.test.js` in the console's `web-tests`.
